# A gated repository's card

Found by: the independent review of 068da50.

**How it showed.** A caller with no token got the gated files of a small repository from a node that had them.

**Cause.** Access to a gated repository is proven by resolving its largest file, on the assumption that this is not the card,
which the hub shows to everyone.

**Fix.** The lookup also resolves the file that is least likely to be open: weights or settings before other files, and those
before pictures, licences and the README.

**Cost.** One more request, for a gated repository whose largest file is not of a known kind of data.

**Tests.** `TestAGatedRepositorysCardProvesNoAccess`.
