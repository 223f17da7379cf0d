package table

import "encoding/binary"

// A stream's generations wrap around, so a new write can have the name of an old one, and the same values too.
// From FormatGuarded on, its digest therefore also covers the time with which its sender stamped it:
// 32 bits of the values' Digest, stampedTag, and 16 bits for the time.
const stampedTag, tagMask = 0x57a3_0000, 0xffff_0000

// StampedDigest returns the digest of a stream's write, given the Digest of its values.
func StampedDigest(values uint64, stamp int64) uint64 {
	return values>>32<<32 | stampedTag | Digest(binary.BigEndian.AppendUint64(nil, uint64(stamp)))>>48
}

// Repeats reports whether w is the write that has landed under its name. end is the end of its stream, if it has one.
//
// The time counts only where the generations may have gone round, which is outside the newest two:
// kafkajs stamps each try anew, but never starts a generation. A digest of an earlier format has no time.
func (w *Write) Repeats(landed Landing, end Place) bool {
	if w.Name.Kind != ByStream || w.Digest == landed.Digest {
		return w.Digest == landed.Digest
	}
	ours, theirs := w.Digest&tagMask == stampedTag, landed.Digest&tagMask == stampedTag
	recent := uint32(end.Generation()-w.Name.Place().Generation())%generations <= 1
	return w.Digest>>32 == landed.Digest>>32 && (ours != theirs || ours && recent)
}
