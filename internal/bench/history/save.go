package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// Save writes the record as JSON. Unlike json.Marshal it never holds all the text, which is gigabytes for an hour.
func (r *Record) Save(to io.Writer) error {
	head, err := json.Marshal(map[string]any{"start": r.Start, "nodes": r.Nodes, "tables": r.Tables})
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(to, 1<<20)
	_, _ = out.Write(head[:len(head)-1]) // out keeps its first error for Flush
	err = errors.Join(saveList(out, "writes", r.Writes), saveList(out, "tries", r.Attempts), saveList(out, "reads", r.Reads))
	_, _ = out.WriteString("}\n")
	return errors.Join(err, out.Flush())
}

func saveList[T any](out *bufio.Writer, name string, items []T) error {
	fmt.Fprintf(out, ",%q:[\n", name)
	encoder := json.NewEncoder(out)
	for i := range items {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		if err := encoder.Encode(&items[i]); err != nil {
			return err
		}
	}
	return out.WriteByte(']')
}

// Load reads what Save or json.Marshal wrote, and likewise never holds all the text.
func Load(from io.Reader) (*Record, error) {
	r, in := new(Record), json.NewDecoder(from)
	if first, err := in.Token(); err != nil || first != json.Delim('{') {
		return nil, errors.Join(errors.New("it is not a record"), err)
	}
	for in.More() {
		name, err := in.Token()
		if err != nil {
			return nil, err
		}
		switch name {
		case "start":
			err = in.Decode(&r.Start)
		case "nodes":
			err = in.Decode(&r.Nodes)
		case "tables":
			err = in.Decode(&r.Tables)
		case "writes":
			err = loadList(in, &r.Writes)
		case "tries":
			err = loadList(in, &r.Attempts)
		case "reads":
			err = loadList(in, &r.Reads)
		default:
			err = errors.New("a record has no such field")
		}
		if err != nil {
			return nil, fmt.Errorf("%q: %w", name, err)
		}
	}
	_, err := in.Token()
	return r, err
}

func loadList[T any](in *json.Decoder, items *[]T) error {
	if first, err := in.Token(); err != nil || first == nil {
		return err
	} else if first != json.Delim('[') {
		return errors.New("it is not a list")
	}
	for in.More() {
		*items = append(*items, *new(T))
		if err := in.Decode(&(*items)[len(*items)-1]); err != nil {
			return err
		}
	}
	_, err := in.Token()
	return err
}
