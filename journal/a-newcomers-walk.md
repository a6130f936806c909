# A newcomer's walk

The manual was written by those who wrote the code, so nobody knew whether it was enough. At 134cab5, a reader who had not seen the code
started at the README, followed one pull and one publish from the architecture page, and then typed the guides' commands.
The reader was a model. It reads faster than a person and does not tire, so this says more about what is wrong or missing than about what is too long.

## What was run

Three daemons and the lab's hub ran in a network namespace.

| Page | Run | Only read |
|---|---|---|
| README, getting started | The site on one machine; the demo, as an unprivileged user | The pull from the public hub; `make test` |
| Clients | `run`, a pull and then an offline load, `hf download` through the endpoint, `torrent` | Restarts, resuming, a BitTorrent client |
| Fleet | `nodes`, `prefetch`, `keep`, `unkeep`, `ls --all`, `rm --site` | The page; orders for an organisation |
| Publishing, training | Publish, parts, watch, tags, unpublish, drain; `pip install` and the PyTorch example | Lost voters |
| Operations | A settings file, `doctor`, the disk's commands, every metric's name, a change of key | Packages, systemd, several sites |
| Slurm | The job script with a stand-in for `srun`; a step killed whole, and then `unhold` | Slurm, Apptainer |
| Kubernetes | `helm template` with the guide's values; `make chart` | The image, a cluster |

No command gave a wrong result. The prefetch that promises 27 s took 27.4 s, and the demo came within 1.02 of its floor.

## Following the code

| Stumble | Mend |
|---|---|
| "One pull" told the story, but its six steps named two files, and neither is an entry point. The useful map was the comment of package `node`, which the page did not mention. | Each step names the function that does it. `TestNamesInTheDocsExist` keeps those names true. |
| The trail broke at the socket. `api/local` calls `Fetch` on an interface, and `node.Node` has a `Fetch`, but a pull runs `Node.Deliver`. The adapter that renames it is in `cli/node.go`, two layers up. It took a search for callers. | The page names the adapter. One name in both places would be better. |
| The steps did not say which process does what, or that the command keeps the pull's state. | Said first. |
| `node/download.go` and `node/verify.go` sound like steps of a pull, and an ordinary pull uses neither. | The page names the right files. |
| There are two packages called `names`, and the page wrote `names/publish.go` for one and `names/leader.go` for the other. | Full paths. |
| "The daemon asks the coordinator for two keepers" was untrue: the publisher is normally one. | Corrected. |
| "Replica" means two things, and the glossary had one. | It has both. |
| The table of folders named some fifty packages, before the reader knew what a pull was, and still left some out. Every package has a comment that says the same. | The table has the layers, and points to `go doc`. |
| Adding an origin: "about ten places" in four named spots treat S3 specially. There were 25, in 19 files. | The count and the list are gone. |

The page went from 3,571 words to about 2,050. The costs by which a fetcher is chosen are left to `lease/fetcher.go`.

## Following the guides

| Stumble | Mend |
|---|---|
| **The Python example unpublished a checkpoint that the reader had published a minute before.** It uses `team/policy`, as the shell examples above it do, with `keep=3`. Its worker also crashed, on loading that checkpoint. On a fresh site the example works. | The guide says to choose a name with no tags, and that `--keep` counts everyone's. |
| The README says that its commands can be tried on the site of "Getting started". That site had no namespace and no labels, so `publish`, `keep team/policy` and `prefetch --label` failed. `keep` blamed the hub, and suggested a token. | The site has both, and the page publishes a folder. |
| The Slurm guide's epilog, `kettle unhold`, exits 2 without a name. | It has one. An epilog seldom knows the job's models, so this remains awkward. |
| The Slurm guide's settings, added to the end of a file with `[remote]`, give `--remote background: "true" is not HOST:PORT`. | The guide says where they go. |
| A job with several models was not told where their folders are. | `KETTLE_PATH_1` and so on. |
| The Kubernetes guide used a Secret that it never made. | It has the command, which was not run. |

These were left:

- The operations guide's `keep-free = "200GiB"` makes every pull fail on a smaller disk. The message says exactly why, and `doctor` warns.
- `kettle pin` does not fetch, which the guides' examples do not say. Its message does.
- The lab's hub answered an order for `acme/mo*` with "no such repository", so orders for an organisation could not be tried.
- `kettle drain --undo` prints nothing.
