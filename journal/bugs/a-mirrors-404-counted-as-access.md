# A mirror's 404 counted as access

Found by: an independent test of access.

**How it showed.** A mirror listed for everybody, and gave 404 for the files to callers without access. Such a caller got the weights that another had pulled.

**The cause.** The proof of access took a missing file for success, so that it would keep nobody from the others.

**The fix.** Up to 24 other files are tried. If the hub serves one like the missing one, such as another shard, that is a yes. If it serves none but the card, that is a refusal.
If it serves only lesser files, it may be incomplete or may be hiding the weights. The caller then gets a listing of its own, under which it has only what the hub serves to that very token.

**Other places checked.** Gated repositories take the same path. A pull by identifier and a renewal end at such a listing. A grant that 0.2.0 saved in this way looks like any other: it ends at that caller's next lookup, or with `--access-grace`.

**A first fix went too far**, as an independent test of it found. It tried two files of each type, and refused a mirror that had only the smallest of four quantizations. All are now tried, or an even sample and the card
(`TestAMirrorNeedHaveOnlyOneOfManyQuantizations`). A mirror that serves none of those is still refused.

**The cost.** A public mirror that has lost a repository's only weights counts as having closed it, as one that deleted it does. A pin keeps it.

**The test.** `TestOnlyTheFileItselfProvesAccess`.
