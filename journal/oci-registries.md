# OCI registries as an origin

8 January 2027

## The problem

Many teams keep weights in a registry, and Kettle took `oci://` for a malformed URL. Adding a kind of origin meant deciding about 120 tests such as
`Origin() == HubOrigin`, which stood for four different things: has commits, has access rules, takes the hub's token, and is the site's own hub.
They now ask `source.OriginKind` what it can do. The kind is still named where something is one origin's alone, such as the hub's cache and its helpers.

## What an artifact is

| Option | Verdict |
|---|---|
| A URL with a folder, as S3 is | Least change. But every artifact would be private, `keep --newest 2` and a job's frozen name would not work, and a restart could change version. Rejected on reading. |
| A repository, with a manifest's digest as its commit | Chosen. Pins, aliases, orders, holds, corrections and borrowing needed no new record or message. |

The price is that one origin can now lead to another: an identifier to a registry, or a shared file to a lender on the hub. Each would have been sent the caller's token.
So a registry's token starts with its host, and `Target.OwnToken` drops it for any other.

Of oras-go, only the challenges and Docker's credential files are used. Its `Repository` wants headers that Ollama's registry is reported not to send, and the ranges had to go through Kettle's own checks.

**Archives are refused.** A file inside a tar layer has no digest, so it could be neither verified by pieces nor shared, and unpacking would need a second copy on every machine.

## Access

- A bearer token is decided when it is made, and may last an hour. Each lookup therefore gets a new one, at two more requests. Ranges reuse it, and the store's link.
- **Wrong guess:** an anonymous `HEAD` of the manifest shows that an artifact is public. A gated repository shows manifests to all, and an independent test then got its weights from peers.
  Each lookup now also asks for the largest layer, with the login and without.
- A registry has nothing like the hub's `_id`, so each manifest is an owner, and a new tag borrows unchanged layers from the old manifest. If that has been collected, a private layer is read once more.

Some registries find a manifest only by its tag. A refused digest is therefore tried under the tags that have named it. This follows other clients' reports; no public registry was tried.

## Measured

One machine, distribution 2.8.2 on loopback, tmpfs, 8 cores of a busy host, three runs each, in seconds:

| Artifact | `kettle pull` | `oras pull` 1.3.6 | Requests |
|---|---|---|---|
| 1 MiB | 0.08 0.09 0.12 | 0.04 0.04 0.03 | 7 |
| 2 files of 1 GiB* | 1.90 1.97 2.17 | 2.01 2.53 2.26 | about 195 |
| 1,000 files of 20 kB* | 1.67 1.59 2.61 | 2.08 2.29 2.19 | about 1,000 |

\* On a daemon that had only just started, which alone made the first row 0.55 s.

Twelve daemons on those cores, at a load of 200, one run each: `prefetch` of the 1 MiB took 0.4 s and 9 requests, of 300 small files 3.5 s and 304, and of 256 MiB 4.7 s, 198 and 1.00 copies.
`path` and `run` then took 0.05 to 0.4 s. With `--interval 1s`, `watch` printed a pushed 128 MiB after 0.7 and 1.3 s, and `keep` had it on all twelve after 1.1 and 1.3 s.

A machine whose site has the files makes four requests. A layer that was collected in mid-pull was first noticed only by the renewal of access after 30 s; reporting it as *changed* brought that test to 3 s.
It still took 43 s if the registry redirected to a store that then said 404. That may pass, so the registry is now asked for the manifest, and only its 404 ends the pull: 2.8 s.
