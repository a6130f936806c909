# Upgrading a full site

2027-01-08

Each conversion had its own test, on one machine and one kind of record. Before the release, twelve daemons in two sites were filled by 068da50 or 1e4ae05 with everything
that they could store, and upgraded with every origin down: all at once, one at a time, and killed 7 to 38 times each in mid-conversion. Everything was then pulled and compared.
Last, the origins came back and their bytes were counted. A restart of the same old build was the control.

No run lost or changed a byte, a pin, a hold or a tag. The count found what the comparison could not, since a file whose source is in doubt is quietly downloaded again:

| Copies from the origin after the upgrade | From | Before | After |
|---|---|---|---|
| A public release, two thirds done | 068da50 | 1.0 | 0.32 to 0.35 |
| A plain URL, two thirds done | 068da50 | 1.0 | 0.30 to 0.33 |
| A file from `add --url` | 068da50 | 1.0 | 0 |
| An S3 object, two thirds done | 1e4ae05 | 1.0 | 0.28 to 0.30 |
| Private releases with an `_id`, and S3 objects, whole or not | 068da50 | 1.0 | 1.0 |

The last row stays. Format 1 has neither a repository's `_id` nor a store's address, so nothing shows that today's source is the one that supplied the bytes.

## Which files of format 1 are public

Format 1 had no marks, only a log of private files, and a listing got its roots when its pull ended. Anybody can list the digest of a private addition.

| A file is public if the log and the private listings do not have it, and | Result |
|---|---|
| It was delivered under a public listing | The earlier rule. An interrupted pull lost even its finished shards. |
| A public listing has it, and the log is there and shows no damage | Passed on the full site, and cost 1.77 copies on a plain machine. I had assumed that the log always exists, but it is made for its first line. |
| It was delivered, or is unfinished | Not built: of thirty shards it saves the two or three in flight. |
| **It was delivered, or its listing has an unfinished file and the log shows no damage** | Chosen. It errs only if the whole log has gone, and then 068da50 itself serves the file to that pull. |

## Scripts of the last release

114 command lines from 1e4ae05's guides ran against both builds, and their exit codes, output, JSON fields, headers and metrics were compared. One exit code differs: `drain` beside an
addition. With the old command and the new daemon, `add` exits 2 and `doctor` 1. An old pull that was under way finished across the upgrade, for 1.01 copies.

## Settings as people type them

Files as editors save them were all read rightly, or refused with the cause. Typed values were not: `quota = 500` was 500 bytes, `1,5TB` was 15 TB, `keep-free = 0.15` was none, and
`data = "~/kettle"` made a folder called `~`. Requiring a unit would break the documented plain numbers of bytes, so only limits from 2 to 999 are refused.

## The version

A build was `0.2.0-dev` unless its commit had the tag, and its package sorted before the release. But clones and archives often have no tags. It is now the changelog's
newest version, with the commit beside it. The cost is that a package between releases needs its own `VERSION`.
