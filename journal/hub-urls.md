# What a URL names

## The problem

People copy links from the hub's pages. `pull` took `HUB/ORG/NAME/resolve/main/FILE` for a file on any HTTP server, so
it knew the file only by its ETag. With one bit altered on the way, the pull exited 0 and said "Verified", although the
hub lists a SHA-256 for that file. The same link also sent no token, and shared nothing with a pull by name.

## Who reads the URL

Only the daemon knows which server is the hub: a user's shell usually has no `--hub`, or has `HF_ENDPOINT` set to the
daemon's own endpoint. None of the options below was measured, since they differ in behaviour and not in speed.

- **The command guesses from the URL's shape.** Then another hub's URL would be answered by ours. Rejected.
- **The daemon rewrites the request.** The command would have to hand over its token with every URL, and a daemon of
  the previous release would use that token for a listing that it keeps under no credential. The command also needs
  to know that it has a repository, to choose the destination and to keep its commit across a restart.
- **The command asks the daemon for its hub**, and then pulls by name. This was chosen. It costs one round trip on the
  Unix socket, changes nothing between nodes, and a token still never travels with a URL.

Links to the public hub are read as names too, and fetched from `--hub`, because behind a mirror those are the links
that people have.

My first guess was that any `HUB/A/B` is a repository's page. But a mirror's server may also have plain files, as the
lab's does. So a name like `weights.bin` is a file, and any other is tried as a repository and then as a file.

## A digest in a URL

The obvious design gives `…/blobs/sha256:HEX` the source key of that digest. It would share bytes with the hub's copy,
and a wrong piece would be repaired. But anyone with a web server could then name a private file's digest and get its
bytes from peers, or feed wrong pieces into its swarm. So the file keeps its URL key, and the command checks the digest
before it delivers. The price was that a copy damaged in transit was refused and not repaired, and stayed on every node that had
it until someone removed it there.

That choice was reversed once a private file's digest had stopped being access: a URL now has to serve a sample of such a
file, as a repository has. And a web server can feed wrong pieces only if the operator allows it, while any user can do
that through a repository. A digest in the fragment stays part of the URL inside the fleet, so a wrong one spoils no
other caller's listing.

## Datasets

A dataset is a repository named `datasets/ORG/NAME`, which needed no new message: a pull of one works under a coordinator
of the previous release. I assumed the same of `prefetch`, and a mixed site showed otherwise. Old nodes parse an order's
target, and hang up on one that they cannot read, so the ordering node lost its coordinator once a second. Orders for
datasets were refused at first.

They now travel as `datasets--ORG/NAME`, which old nodes can parse and no repository can be called. A new field for the
kind was the other option, but an old coordinator decodes and encodes each order, so it would drop the field, and new
members would then fetch a model of the same name.
