package load

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
)

// How JSON begins that is not one row on each line.
var (
	featureCollection = regexp.MustCompile(`^\s*\{\s*"type"\s*:\s*"FeatureCollection"`)
	indentedObject    = regexp.MustCompile(`^\s*\{\s*\n`)
	// A CSV header may start with a bracket too, as in "[id],[name]".
	arrayStart = regexp.MustCompile(`^\s*\[\s*([]{["]|$)`)
)

const maxLeftOut = 16

// documents reads JSON whatever its lines are, and gives each row a line of its own.
type documents struct {
	source  *io.LimitedReader // so that no value takes more than maxRecord
	decoder *json.Decoder
	// inFeatures says that the decoder is in a collection's list of features.
	inFeatures bool
	inArray    bool
	leftOut    []string // the names of the collections' own members, up to maxLeftOut
}

func newDocuments(r io.Reader) *documents {
	source := &io.LimitedReader{R: r}
	return &documents{source: source, decoder: json.NewDecoder(source)}
}

// appendValue appends the next value, or returns io.EOF.
func (d *documents) appendValue(dst []byte) ([]byte, error) {
	d.source.N = maxRecord
	var value json.RawMessage
	if err := d.decoder.Decode(&value); err != nil && d.source.N == 0 {
		return dst, errLongRecord
	} else if err != nil {
		return dst, err
	}
	line := bytes.NewBuffer(dst)
	err := json.Compact(line, value)
	return append(line.Bytes(), '\n'), err
}

// appendElement appends the next element of one or more arrays, or returns io.EOF.
func (d *documents) appendElement(dst []byte) (_ []byte, err error) {
	for d.source.N = maxRecord; err == nil && !(d.inArray && d.decoder.More()); d.inArray = !d.inArray {
		if d.inArray {
			err = d.expect(']')
		} else if err = d.expect('['); errors.Is(err, io.EOF) {
			return dst, err
		}
	}
	if err == nil {
		dst, err = d.appendValue(dst)
	}
	if errors.Is(err, io.EOF) {
		return dst, errors.New("the array has no end: has it been cut short?")
	}
	return dst, err
}

// appendFeature appends the next feature of one or more GeoJSON collections, or returns io.EOF.
func (d *documents) appendFeature(dst []byte) (_ []byte, err error) {
	for d.source.N = maxRecord; err == nil && !(d.inFeatures && d.decoder.More()); {
		if d.inFeatures {
			err = d.leaveFeatures()
		} else if err = d.expect('{'); errors.Is(err, io.EOF) {
			return dst, err
		} else if err == nil {
			err = d.enterFeatures()
		}
	}
	if err == nil {
		dst, err = d.appendValue(dst)
	}
	if errors.Is(err, io.EOF) {
		return dst, io.ErrUnexpectedEOF
	}
	return dst, err
}

func (d *documents) enterFeatures() (err error) {
	if d.inFeatures, err = d.skipToFeatures(); err == nil && !d.inFeatures {
		return errors.New("it begins with a GeoJSON FeatureCollection, but has an object without features")
	}
	return err
}

func (d *documents) leaveFeatures() (err error) {
	if err := d.expect(']'); err != nil {
		return err
	}
	d.inFeatures, err = d.skipToFeatures()
	return err
}

// skipToFeatures passes over a collection's own members, such as its bbox, until its features begin or it ends.
func (d *documents) skipToFeatures() (found bool, err error) {
	for d.decoder.More() {
		name, err := d.decoder.Token()
		if err != nil {
			return false, err
		}
		if name == "features" {
			return true, d.expect('[')
		}
		if name := fmt.Sprintf("%.64s", name); name != "type" && len(d.leftOut) < maxLeftOut && !slices.Contains(d.leftOut, name) {
			d.leftOut = append(d.leftOut, name)
		}
		if _, err := d.appendValue(nil); err != nil {
			return false, err
		}
	}
	return false, d.expect('}')
}

func (d *documents) expect(want json.Delim) error {
	got, err := d.decoder.Token()
	if err == nil && got != want {
		return fmt.Errorf("the JSON needs %s where it has %.40s", want, fmt.Sprint(got))
	}
	return err
}
