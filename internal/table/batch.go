package table

import "encoding/binary"

// A stream's generations wrap around, so a new write can have the name of an old one, and the same values too.
// From FormatGuarded on, its digest therefore also covers the time with which its sender stamped it:
// 32 bits of the values' Digest, 15 of stampedTag, the restamps bit, and 16 bits for the time.
const stampedTag, tagMask, restamps = 0x57a2_0000, 0xfffe_0000, 0x1_0000

// StampedDigest returns the digest of a stream's write, given the Digest of its values.
// firm says that its sender is known to give every try the same stamp.
func StampedDigest(values uint64, stamp int64, firm bool) uint64 {
	digest := values>>32<<32 | stampedTag | Digest(binary.BigEndian.AppendUint64(nil, uint64(stamp)))>>48
	if !firm {
		digest |= restamps
	}
	return digest
}

// Repeats reports whether w is the write that has landed under its name. end is the end of its stream, if it has one.
//
// Unless both stamps are firm, the time counts only where the generations may have gone round, which is outside the newest two:
// kafkajs stamps each try anew, but never starts a generation. A digest of an earlier format has no time.
func (w *Write) Repeats(landed Landing, end Place) bool {
	if w.Name.Kind != ByStream || w.Digest == landed.Digest {
		return w.Digest == landed.Digest
	}
	ours, theirs := w.Digest&tagMask == stampedTag, landed.Digest&tagMask == stampedTag
	recent := uint32(end.Generation()-w.Name.Place().Generation())%generations <= 1
	either := w.Digest | landed.Digest
	mayDiffer := recent && either&restamps != 0 || w.Digest^landed.Digest == restamps
	return w.Digest>>32 == landed.Digest>>32 && (ours != theirs || ours && mayDiffer)
}
