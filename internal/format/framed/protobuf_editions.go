package framed

import (
	"regexp"
	"strings"

	"google.golang.org/protobuf/types/descriptorpb"
)

// The library knows editions up to 2023. What 2024 adds is about names, and about who may import them, and changes nothing
// in a record. So a file of that edition is read as one of 2023, without those parts.

var (
	// of2024 also matches comments and strings, so that nothing is found inside them.
	of2024 = regexp.MustCompile(`(?s)//[^\n]*|/\*.*?\*/|"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|` +
		`\bedition\s*=\s*["']2024["']|\bimport\s+option\s*["'][^;]*;|\b(?:export|local)\s+(?:message|enum)\s+\w`)
	featuresOf2024 = []string{"enforce_naming_style", "default_symbol_visibility"}
)

func textAs2023(text string) string {
	if !strings.Contains(text, "2024") {
		return text
	}
	return of2024.ReplaceAllStringFunc(text, func(found string) string {
		switch word := strings.Fields(found)[0]; {
		case strings.HasPrefix(word, "edition"):
			return `edition = "2023"`
		case word == "import":
			return ""
		case word == "export", word == "local":
			return found[len(word):]
		}
		return found
	})
}

func descriptorAs2023(file *descriptorpb.FileDescriptorProto) {
	if file.GetEdition() == descriptorpb.Edition_EDITION_2024 {
		file.Edition, file.OptionDependency = descriptorpb.Edition_EDITION_2023.Enum(), nil
	}
}
