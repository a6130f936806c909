# An endpoint for each job

2027-01-05

## The problem

`kettle run` gave a job a cache of links. But an online client asks what `main` means before it looks in its cache. Under
`run team/policy@1`, a test from outside read a stranger's `team/policy` from the hub, and with `HF_ENDPOINT` at the node it
read tag 2. With the hub down, asking for a file that does not exist took 23 s. I had tried [holds](holds.md) with a real
client, but only while the branch stayed where it was.

## The options

These were judged by their cases. Only the last was built.

| Option | Why not |
|---|---|
| Set `HF_HUB_OFFLINE=1` | The job could not call `model_info`, download anything else, or push its results. |
| Set `HF_ENDPOINT` to the node | The node cannot tell one job from another, so `main` is still the latest. |
| A path of the node's endpoint for each job | It fails while the daemon restarts, and a machine with no daemon has no endpoint. |
| An endpoint in the process of `run` | Chosen. It lives exactly as long as the hold, and has the listing and the files. |

It uses the node's code for listings and for relaying. What it does not hold it relays to the daemon, so that other published
names stay away from the hub and other downloads use the swarm. It gets those connections through the control socket, since the
endpoint's port may be taken, in another network namespace, or on an address from which uploads are refused.

Any user can reach the port. A secret in its path would show in every error that a client prints, so a private release is
instead answered only to the token that got it. Any other token is relayed, with the held commit in place of the branch.

`huggingface_hub` 0.36.2 and 1.29.0.dev0 got the held tag online, offline and with the hub down. Every call of the comparison
in `tests/clients`, uploads included, gave the same result under `run` as through the node's endpoint.

## The namespace

The relay checked the namespace only for paths that it had recognised as a repository's, and `/v2/team/policy/manifests` was
not one. Plain URLs of the hub and `prefetch team/` were not checked at all. `Node.CheckURL` now judges all three, and takes
a part of the API that it does not know to be about any of its segments.
