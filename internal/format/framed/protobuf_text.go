package framed

import (
	"encoding/base64"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/ast"
	"github.com/bufbuild/protocompile/parser"
	"github.com/bufbuild/protocompile/reporter"
	"github.com/bufbuild/protocompile/walk"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/turntable-db/turntable/internal/table"
)

// Registries and Kafka Connect print schemas that protoc would refuse. This file makes descriptors of them that the library can link.

// protobufTexts has each file in Protobuf's language, or as a descriptor in base64, as some clients register it.
type protobufTexts map[string]string

// impliedEntries has the messages that no text declares: the compiler makes one up for each map<K, V>.
type impliedEntries map[protoreflect.FullName]bool

// find adds the file's implied entries to those given.
func (texts protobufTexts) find(path string, implied impliedEntries) (protocompile.SearchResult, error) {
	// The built-in files come first, so that a well-known message always has the shape that is expected of it.
	if found, err := builtInFiles.FindFileByPath(path); err == nil {
		return found, nil
	}
	text, ok := texts[path]
	if !ok {
		return protocompile.SearchResult{}, table.Invalidf("the schema has no reference for %q", path)
	}
	file := new(descriptorpb.FileDescriptorProto)
	descriptor, err := base64.StdEncoding.DecodeString(text)
	if err == nil {
		err = proto.UnmarshalOptions{RecursionLimit: maxSchemaDepth}.Unmarshal(descriptor, file)
	} else {
		file, err = parseProtobuf(path, text, implied)
	}
	if err != nil {
		return protocompile.SearchResult{}, err
	}
	file.Name = &path
	descriptorAs2023(file)
	dropCustomOptions(file, file)
	return protocompile.SearchResult{Proto: file}, walk.DescriptorProtos(file, func(_ protoreflect.FullName, part proto.Message) error {
		dropCustomOptions(file, part)
		if field, ok := part.(*descriptorpb.FieldDescriptorProto); ok && field.Extendee == nil {
			field.JsonName = field.Name // Python's descriptors have none, and the library would take them all for the same.
		} else if message, ok := part.(*descriptorpb.DescriptorProto); ok {
			nameEntries(message)
		}
		return nil
	})
}

// parseProtobuf also takes a map that is spelt out, as a repeated message with "option map_entry = true".
func parseProtobuf(path, text string, implied impliedEntries) (*descriptorpb.FileDescriptorProto, error) {
	handler := reporter.NewHandler(nil)
	tree, err := parser.Parse(path, strings.NewReader(textAs2023(text)), handler)
	if err != nil {
		return nil, err
	}
	speltOut := map[ast.Node]bool{}
	err = ast.Walk(tree, &ast.SimpleVisitor{DoVisitMessageNode: func(message *ast.MessageNode) error {
		message.Decls = slices.DeleteFunc(message.Decls, func(element ast.MessageElement) bool {
			option, ok := element.(*ast.OptionNode)
			if ok = ok && option.Name.Parts[0].Value() == "map_entry"; ok {
				speltOut[message] = option.Val.Value() == ast.Identifier("true")
			}
			return ok
		})
		return nil
	}})
	if err != nil {
		return nil, err
	}
	parsed, err := parser.ResultFromAST(tree, true, handler)
	if err != nil {
		return nil, err
	}
	file := parsed.FileDescriptorProto()
	return file, walk.DescriptorProtos(file, func(name protoreflect.FullName, part proto.Message) error {
		if message, ok := part.(*descriptorpb.DescriptorProto); ok && speltOut[parsed.MessageNode(message)] {
			message.Options = &descriptorpb.MessageOptions{MapEntry: new(true)}
		} else if message.GetOptions().GetMapEntry() {
			implied[name] = true
		}
		return nil
	})
}

// nameEntries calls each map's entry after its field, as the library demands. Confluent's parser makes "labelsEntry", and not "LabelsEntry".
func nameEntries(message *descriptorpb.DescriptorProto) {
	entries := map[protoreflect.Name]*descriptorpb.DescriptorProto{}
	for _, nested := range message.NestedType {
		if nested.GetOptions().GetMapEntry() {
			entries[protoreflect.Name(nested.GetName())] = nested
		}
	}
	for _, field := range message.Field {
		name := protoreflect.FullName(field.GetTypeName())
		isNested := name.Parent() == "" || string(name.Parent().Name()) == message.GetName()
		if entry := entries[name.Name()]; entry != nil && isNested {
			words := strings.FieldsFunc(field.GetName(), func(c rune) bool { return c == '_' })
			for i, word := range words {
				words[i] = strings.ToUpper(word[:1]) + word[1:]
			}
			entry.Name = new(strings.Join(words, "") + "Entry")
			field.TypeName = entry.Name
		}
	}
}

// dropCustomOptions removes a part's options in brackets, which Confluent's parser takes without their definitions.
// None changes how a record is read. Only the one that has a decimal's size is kept, and gets its import.
func dropCustomOptions(file *descriptorpb.FileDescriptorProto, part proto.Message) {
	const fieldMeta = "confluent.field_meta"
	owner := part.ProtoReflect()
	field := owner.Descriptor().Fields().ByName("options")
	if !owner.Has(field) {
		return
	}
	options := owner.Mutable(field).Message()
	all, kept := options.Mutable(options.Descriptor().Fields().ByName("uninterpreted_option")).List(), 0
	for i := range all.Len() {
		names := all.Get(i).Message().Interface().(*descriptorpb.UninterpretedOption).GetName()
		switch {
		case len(names) == 0:
			continue
		case strings.TrimPrefix(names[0].GetNamePart(), ".") == fieldMeta:
			names[0].NamePart = new("." + fieldMeta)
			if !slices.Contains(file.Dependency, confluentMeta) {
				file.Dependency = append(file.Dependency, confluentMeta)
			}
		case names[0].GetIsExtension(), len(names) > 1 && slices.Contains(featuresOf2024, names[1].GetNamePart()):
			continue
		}
		all.Set(kept, all.Get(i))
		kept++
	}
	all.Truncate(kept)
}
