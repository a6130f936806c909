# S3 as an origin

2027-01-05

## One interface first

Whether a target was a repository or a URL was tested by looking at its fields, in some fifty places, and each meant one
of three things: "is it the hub", "has it an origin" or "is it a bare server". A third kind would have fallen on the wrong
side of many. They now ask `Origin()`, and the requests are behind `origin.Origin`. The kind follows from the name and is
not sent, so an `s3://` target is just a URL to an older coordinator. With one in charge, three nodes still took 1.000
copies of a prefix, and of a presigned object.

## Which library

Go runs every linked package's initialisers at start-up, so a library costs every command and every idle daemon, whether
or not it is used. I linked each candidate into the same commit. The times are medians of 400 runs of `kettle keygen`,
taken in turn on a busy machine. The memory is the median of five daemons, idle for 10 s, and varies by about 0.5 MiB.

| Linked | Binary | Start-up | Resident |
|---|---|---|---|
| Nothing | 18.8 MiB | 4.5 ms | 14.6 MiB |
| The AWS SDK's `config` and `service/s3` | +5.2 | +1.5 | +3.5 |
| minio-go's client | +1.8 | +1.5 | +2.2 |
| minio-go's `credentials` and `signer` | +0.9 | +1.1 to 1.3 | +0.7 to 1.1 |
| The AWS SDK's signer, and its providers for instances, containers and programs | +1.1 | +0.1 to 0.2 | +0.2 to 1.0 |

Kettle needs three requests: list, head and a ranged get. They have to go through our own HTTP client in any case, for
the allowed origins, the checks on ranges and the classification of errors. A whole client would add little.

I built the fourth row first (commit 70deb8b), expecting the smaller library to be the cheaper one. It compiles regular
expressions and probes the processor as it loads, which made every command a quarter slower. The AWS SDK's cost is all in
its service clients, which `config` imports for single sign-on and roles. The last row leaves those out, and is what we
use. Its price is that the order of the chain and two calls to STS are our code, and that a profile which needs a person
to log in is handed to the `aws` command. The tests upload and presign with minio-go, so two signers meet one server.

With minio-go the order had to be our code too. Its own chain passes over a source that fails, and so would use the
instance's role for someone whose login had expired.

## Whose credentials

The daemon's own would be simplest, and would lend them to every user of the machine. So the command finds the caller's,
and passes them as its token, together with the endpoint. Three things follow from the endpoint being there and not in
the name:

- Every listing is private, even that of an open bucket. Otherwise memory would answer one store's `s3://models/a` with
  another's.
- The owner of a private file is the bucket's address and not its name. With the name alone, a test with a second store
  that lists a digest it does not have got the file.
- `--allow-origin` is applied to that address.

A list shows neither digests nor whether its objects can be read, since policies grant the two separately. A lookup
therefore sends a `HEAD` for each object. Machines with instance roles all have different keys, so 600 of them and 30
objects make 18,600 small requests every 30 s while they pull. That is about a ninth of what Amazon states for one
prefix, but it grows with the objects, and a prefix of many thousands would want something cheaper.

## Object or folder

`s3://b/x` may be either, and a fetcher has to know which in order to find a key. Asking about the two in turn from the
command would wait for ever on the first during an outage, while memory had the second. A new field in the listing would be
dropped by an older coordinator. A folder's listing therefore has a `Commit`, a digest of its objects, and an object's has
none. That also gives `ls` a version to show.

## Changes

Reading by `versionId` would let a download outlast an overwrite, but it needs another permission and a versioned bucket.
Each range is conditional on the ETag instead, and the response's ETag is checked as well. With both switched off, the
test gets a mixed file.

## What the tests found

- A refused `HEAD` has no body, so it is repeated as a `GET` to learn the reason and the region. My first version mixed
  the status of one with the code of the other, and a passing 500 became a final error. The second let that 500 replace a
  403, so that a refusal passed for an outage.
- An object with a SHA-256 has the same kind of key as a file of the hub, by which the coordinator told whose outage it
  was seeing. Wants now say that their origin is elsewhere.

Nothing here has been run against Amazon itself. The server in the tests is versitygw.

## The SDK's `config` after all

Our own chain was 380 lines that had to follow the `aws` command's rules, and had never met Amazon. The second row above
charged `config` together with `service/s3`. Measured alone, in the same way, on stripped binaries and a busy machine:

| Chain | Lines | Binary | Start-up | Resident |
|---|---|---|---|---|
| Ours | 380 | 16.0 MiB | 7.4 ms | 18.1 MiB |
| The SDK's `config` | 169 | +2.0 | +1.6 | +1.4 |

An earlier run gave +1.1 ms and the same +1.4 MiB. We allowed 5 MiB of binary and 4 MiB of memory, so it stays, although
every command starts a little later. Single sign-on now needs no `aws` command. With a metadata service that never
answers, both send their first unsigned request after 2.02 s.

We planned for about 100 lines. The rest are there because the SDK, left to itself:

- goes on to the instance's role past a garbled file, or past half a pair of keys in the environment;
- quotes what a `credential_process` printed, which may be a key;
- would ask for an MFA code at every pull, so that case still goes to the `aws` command, which keeps the session;
- does not read `addressing_style`, and asks the metadata service through `HTTP_PROXY`.

The SDK is stricter in ways that I saw in its source, and left. `AWS_PROFILE=default` needs such a profile, and the chosen
profile must be valid even if the environment has keys. A container's service on plain HTTP must be at a loopback, ECS
or EKS address, and its token file may not end in a newline.
