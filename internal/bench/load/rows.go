package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Schema is the body of the request that creates one of the load's tables.
const Schema = `{"columns": [
	{"name": "parcel", "type": "string", "required": true},
	{"name": "scanned_at", "type": "timestamptz", "required": true},
	{"name": "depot", "type": "int", "required": true},
	{"name": "event", "type": "string", "required": true},
	{"name": "postcode", "type": "string"},
	{"name": "weight_kg", "type": "double"},
	{"name": "order_id", "type": "long"},
	{"name": "fragile", "type": "boolean"}]}`

// scan is one row, parsed.
type scan struct {
	Parcel    string    `json:"parcel"`
	ScannedAt time.Time `json:"scanned_at"`
	Depot     int32     `json:"depot"`
	Event     string    `json:"event"`
	Postcode  any       `json:"postcode"`
	WeightKg  *float64  `json:"weight_kg"`
	OrderID   *int64    `json:"order_id"`
	Fragile   *bool     `json:"fragile"`
}

var events = [8]string{"collected", "arrived", "arrived", "sorted", "sorted", "loaded", "out_for_delivery", "delivered"}

// A parcel's id is the plan's tag, the write and the row, scrambled. So every id is new,
// a file's least and greatest id tell a lookup nothing, and a row names where it came from.
const (
	tagBits   = 20
	writeBits = 28
	rowBits   = 16

	parcelAlphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUV"
	parcelPrefix   = "HG"
	parcelSize     = len(parcelPrefix) + 13
	rowPrefix      = `{"parcel":"`

	multiplier = 0x9e3779b97f4a7c15
	inverse    = 0xf1de83e19937733d // multiplier * inverse = 1 (mod 2^64)
)

func scramble(x, by uint64) uint64 {
	x = (x ^ x>>32) * by
	x = (x ^ x>>32) * by
	return x ^ x>>32
}

func (p *Plan) id(write, row int32) uint64 {
	return scramble(p.tag<<(writeBits+rowBits)|uint64(write)<<rowBits|uint64(row), multiplier)
}

// Producer returns the name under which a write's depot numbers its writes.
func (p *Plan) Producer(write int32) string { return p.ProducerOf(p.Writes[write].Depot) }

// ProducerOf is Producer for a depot.
func (p *Plan) ProducerOf(depot int32) string {
	return "depot-" + strconv.Itoa(int(depot)) + "-" + p.Tag()
}

// Tag tells this plan's names from those of other runs and shards.
func (p *Plan) Tag() string { return strconv.FormatUint(p.tag, 36) }

// Key returns a write's key in the history: its Idempotency-Key, or PRODUCER/SEQUENCE.
func (p *Plan) Key(write int32) string {
	if n := p.Writes[write].Sequence; n != 0 {
		return p.Producer(write) + "/" + strconv.Itoa(int(n))
	}
	// As long and as random as the UUID that a real client would send.
	return strconv.FormatUint(p.id(write, 0), 16) + "-" + strconv.FormatUint(p.id(write, 1), 16)
}

// MayOwn is true of each of this plan's keys, also behind a producer's name, and of hardly any other plan's.
func (p *Plan) MayOwn(key string) bool {
	if end := strings.IndexAny(key, "/:"); end >= 0 {
		tag, err := strconv.ParseUint(key[strings.LastIndexByte(key[:end], '-')+1:end], 36, 64)
		return err == nil && tag == p.tag
	}
	first, _, _ := strings.Cut(key, "-")
	id, err := strconv.ParseUint(first, 16, 64)
	return err == nil && scramble(id, inverse)>>(writeBits+rowBits) == p.tag
}

// AppendParcel appends the id of the parcel in one row.
func (p *Plan) AppendParcel(b []byte, write, row int32) []byte {
	return appendParcel(b, p.id(write, row))
}

func appendParcel(b []byte, id uint64) []byte {
	var digits [parcelSize - len(parcelPrefix)]byte
	for i := len(digits) - 1; i >= 0; i, id = i-1, id>>5 {
		digits[i] = parcelAlphabet[id&31]
	}
	return append(append(b, parcelPrefix...), digits[:]...)
}

// AppendBody appends a write's rows as NDJSON.
func (p *Plan) AppendBody(b []byte, write int32) []byte {
	for row := range p.Writes[write].Rows {
		b = p.AppendLine(b, write, row)
	}
	return b
}

// AppendLine appends one line of a write's body.
func (p *Plan) AppendLine(b []byte, write, row int32) []byte {
	return append(p.appendRow(b, write, row), '\n')
}

func (p *Plan) appendRow(b []byte, write, row int32) []byte {
	return p.appendScan(b, p.id(write, row), &p.Writes[write])
}

// appendScan never ends a fraction in 0. Most encoders then spell the row the same way,
// and checking it is one comparison of bytes.
func (p *Plan) appendScan(b []byte, id uint64, w *Write) []byte {
	random := rand.NewPCG(id, p.tag)
	x, y := random.Uint64(), random.Uint64()

	b = appendParcel(append(b, rowPrefix...), id)
	scanned := p.start + w.Due.Microseconds() - int64(x%oldestScan)
	b = p.appendTime(append(b, `","scanned_at":"`...), scanned|1)
	b = strconv.AppendInt(append(b, `","depot":`...), int64(w.Depot), 10)
	b = append(append(b, `,"event":"`...), events[x>>24&7]...)
	b = append(b, `","postcode":`...)
	if x>>27&31 == 0 {
		b = append(b, "null"...)
	} else {
		letter := func(shift int) byte { return 'A' + byte(x>>shift&15) }
		digit := func(shift int) byte { return '1' + byte(x>>shift&7) }
		b = append(b, '"', letter(32), letter(36), digit(40), ' ', digit(43), letter(46), letter(50), '"')
	}
	grams := y%30000 | 1
	b = strconv.AppendUint(append(b, `,"weight_kg":`...), grams/1000, 10)
	b = append(b, '.', '0'+byte(grams/100%10), '0'+byte(grams/10%10), '0'+byte(grams%10))
	b = strconv.AppendUint(append(b, `,"order_id":`...), y>>24, 10)
	b = strconv.AppendBool(append(b, `,"fragile":`...), x>>60 == 0)
	return append(b, '}')
}

// OldestScan is how long before its write a row's time may be. oldestScan is that in microseconds.
const (
	OldestScan = oldestScan * time.Microsecond
	oldestScan = 10e6
)

const secondLayout = "2006-01-02T15:04:05."

// spellSeconds formats once each second that a row's time can fall in. Formatting every
// row's time was the largest cost of making it.
func (p *Plan) spellSeconds(length time.Duration) {
	p.firstSecond = (p.start - oldestScan) / 1e6
	for second := p.firstSecond; second <= (p.start+length.Microseconds())/1e6; second++ {
		p.seconds = time.Unix(second, 0).UTC().AppendFormat(p.seconds, secondLayout)
	}
}

func (p *Plan) appendTime(b []byte, micros int64) []byte {
	b = append(b, p.seconds[int(micros/1e6-p.firstSecond)*len(secondLayout):][:len(secondLayout)]...)
	n := uint32(micros % 1e6)
	return append(b, '0'+byte(n/1e5), '0'+byte(n/1e4%10), '0'+byte(n/1e3%10), '0'+byte(n/100%10), '0'+byte(n/10%10), '0'+byte(n%10), 'Z')
}

// Foreign is what Identify returns as the write of a row that another run or shard sent.
const Foreign = -1

// Identify tells which row of which write a line that was read back is. It is an error
// if the line names one of this plan's parcels and differs from what was sent.
func (p *Plan) Identify(line []byte) (write, row int32, err error) {
	var scratch [256]byte
	if rest, ok := bytes.CutPrefix(line, []byte(rowPrefix)); ok && len(rest) > parcelSize {
		write, row = p.locate(rest[:parcelSize])
		if write == Foreign || bytes.Equal(line, p.appendRow(scratch[:0], write, row)) {
			return write, row, nil
		}
	}
	parcel, got, err := normalize(line)
	if err != nil {
		return 0, 0, fmt.Errorf("read the row %s: %w", line, err)
	}
	if write, row = p.locate([]byte(parcel)); write == Foreign {
		return write, row, nil
	}
	if _, want, _ := normalize(p.appendRow(nil, write, row)); got != want {
		return 0, 0, fmt.Errorf("read the row %s, but sent %s", got, want)
	}
	return write, row, nil
}

// normalize spells a row in one way, whatever its order of columns or form of numbers.
func normalize(line []byte) (parcel, row string, err error) {
	var s scan
	if err := json.Unmarshal(line, &s); err != nil {
		return "", "", err
	}
	s.ScannedAt = s.ScannedAt.UTC()
	b, err := json.Marshal(s)
	return s.Parcel, string(b), err
}

func (p *Plan) locate(parcel []byte) (write, row int32) {
	if len(parcel) != parcelSize {
		return Foreign, 0
	}
	var id uint64
	for _, c := range parcel[len(parcelPrefix):] {
		if c >= 'A' {
			c -= 'A' - '9' - 1
		}
		id = id<<5 | uint64(c-'0')
	}
	id = scramble(id, inverse)
	write, row = int32(id>>rowBits&(1<<writeBits-1)), int32(id&(1<<rowBits-1))
	if id>>(writeBits+rowBits) != p.tag || int(write) >= len(p.Writes) || row >= p.Writes[write].Rows {
		return Foreign, 0
	}
	return write, row
}

// Start returns the time from which the rows' times count.
func (p *Plan) Start() time.Time { return time.UnixMicro(p.start) }
