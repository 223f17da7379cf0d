# A catalog member that cannot shrink keeps the catalog full

**Who found it.** The case `full-catalog-waits-for-a-member-with-a-full-disk`, which is still expected to fail.

**What failed.** The nodes took a member whose defragmentation fails for one that is away, and cleared the alarm. The case then held. But under further writes the alarm came back at once:
the nodes cleared it 106 times in about 40 s, and single writes took up to 6.4 s. The logs no longer named the member either. It was not kept.

**Why the nodes can't mend it.** Each member compares its own file with the quota, and raises the alarm for all. Only that member's stopping, or room on its disk, ends that.
