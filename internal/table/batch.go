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

// Such a digest has keyedTag in place of stampedTag. Its first 16 bits are still those of the values alone,
// by which it can be compared with a try from before that format.
const keyedTag, keysMask = 0x9c64_0000, 0xffff << 32

// WithKeys adds the Digest of a batch's keys and headers to its StampedDigest.
func WithKeys(stamped, keys uint64) uint64 { return (stamped^keys&keysMask)&^tagMask | keyedTag }

// comparableDigests returns two digests as stamped ones, without the bits that have keys in only one of them.
func comparableDigests(a, b uint64) (uint64, uint64) {
	asStamped := func(d uint64) uint64 {
		if d&tagMask == keyedTag {
			return d&^tagMask | stampedTag
		}
		return d
	}
	if (a&tagMask == keyedTag) != (b&tagMask == keyedTag) {
		a, b = a&^keysMask, b&^keysMask
	}
	return asStamped(a), asStamped(b)
}

// Repeats reports whether w is the write that has landed under its name. end is the end of its stream, if it has one.
//
// Unless both stamps are firm, the time counts only where the generations may have gone round, which is outside the newest two:
// kafkajs stamps each try anew, but never starts a generation. A digest of an earlier format has no time.
func (w *Write) Repeats(landed Landing, end Place) bool {
	if w.Name.Kind != ByStream || w.Digest == landed.Digest {
		return w.Digest == landed.Digest
	}
	a, b := comparableDigests(w.Digest, landed.Digest)
	ours, theirs := a&tagMask == stampedTag, b&tagMask == stampedTag
	recent := uint32(end.Generation()-w.Name.Place().Generation())%generations <= 1
	mayDiffer := recent && (a|b)&restamps != 0 || (a^b)&^restamps == 0
	return a>>32 == b>>32 && (ours != theirs || ours && mayDiffer)
}
