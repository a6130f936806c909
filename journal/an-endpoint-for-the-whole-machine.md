# An endpoint for the whole machine

## The problem

`HF_ENDPOINT` moves every call of the hub's libraries, and the endpoint answered only those of a model download. Uploads
got 405, and llama.cpp's first request got 404. Worse, our description of a model had no tags, and transformers decides by
a tag whether to correct Mistral's tokenizer. Nobody could set the variable for a machine.

## What to answer, and what to relay

The node answers what a crowd asks at once: a revision, a tree, some paths and the files. It relays the rest. These
options differ in behaviour, so they were weighed and not measured.

- **Redirect the rest to the hub.** Clients drop their token on a redirect to another host. Rejected.
- **Relay the description too.** It is always right, but 600 machines would make 600 API requests, against an anonymous
  quota of 500 in five minutes, and it would be lost in an outage.
- **Keep the description with the listing.** The lookup reads it anyway, so it costs no request. This was chosen. Older
  nodes drop the field, and the endpoint then relays.

Relayed trees lose their Xet hashes and `xet-read-token` is refused, or Python would fetch from the hub's store by itself.

A writer must read its own commit, but a site reuses a lookup for five seconds. Telling the coordinator to forget it
would need a new message, which an older coordinator would ignore. The writer's node instead asks the hub by itself for
15 seconds.

## One file without a listing

The hub's API and its resolver have separate quotas, and Python downloads a single file with the resolver alone. So when
a lookup is throttled, the node asks the resolver, and gets a listing of one file. That listing is never remembered or
sent to a peer, since it would pass for the whole commit, and it is permission for that file only. Three nodes with no
API quota each delivered an 8 MiB file within 0.6 s, for one copy and 40 requests.

Swarming datasets brought a new hazard: the largest cannot be listed within the 30 s limit. At first every file would
have waited that out again. The node now notes such a repository for five minutes, and goes straight to the resolver.

## Restarts

Python 1.x does not retry a GET whose connection closes before the headers, and we hold the headers back until the file
is proven. Sending them early does not help, because a silent body is given up after about a minute. The one answer that
1.x retries on a GET is 429, and it obeys the pause that comes with it; 0.36 retries 503 instead. So a stopping daemon
gives each its own status. With a snapshot of 24 files under way and the daemon away for 5 s:

| | 0.36.2 | 1.4.1 | 1.28.0 |
|---|---|---|---|
| SIGTERM, before | finishes | fails | fails |
| SIGTERM, now | finishes | finishes | finishes |
| SIGKILL, now | finishes | fails | fails |

That stop took 1.6 s, and one that had to cut a response took 7.1 s. Outlasting a crash would need another process to
hold the connections, which we did not build.

## What we got wrong

- We relayed the tree of a gated repository, since the hub shows it to all. A security test objected that the endpoint
  promises to refuse it. We kept the promise, and it is the one call in the comparison whose outcome differs.
- A test of the description during an outage found that a site which used only the endpoint remembered no branch at all.
  Clients fetch by commit, so the listing was saved under the commit alone. It is now saved under the branch that led there.
- Python could not download from the lab's hub directly. We blamed a token sent to its CDN. In fact Python rewrites `%3b`
  as `%3B`, which broke the signature of the lab's links.
- The JavaScript test with a misbehaving hub failed now and then, and the fault was the test's. It moved the branch once
  either client was in mid-shard, so a client that started late rightly got the newer commit. With each start delayed by up
  to 0.9 s it failed 2 runs of 21. It now waits until both clients have pinned the commit, and failed none of 21.
