# A lost manifest after a restore undoes earlier deletes (open)

**How it showed.** A tester found it. Two rows were deleted and checkpointed, and a restore lost nothing. The store then lost the next manifest. The following restore brought both rows back, and said so,
although the manifest before was sound and listed them as removed.

**The cause.** `lastBefore` in `internal/maintain/backup` passes over every manifest from before the last restore, since it may be of a history that was given up.

**No fix was tried.** It could take a manifest that the earlier restore is known to have kept. A mistake there would remove live rows, whose ids an abandoned history had used too, and there was no time left to have that attacked.

**The test** is the case `a-lost-manifest-after-a-restore-undoes-earlier-deletes`, which was expected to fail. [It has since been fixed](r5-restore-ancestry.md).
