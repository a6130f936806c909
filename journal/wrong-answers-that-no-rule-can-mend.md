# Wrong answers that no rule can mend

2027-01-09

Three wrong answers about names are still open. Each has a *twin*: another history in which the answering machines have the same disks, settings and messages, at the same times, and in which
that answer is required. A program cannot act differently in the two. So a cure must give up what the twin requires. Timeouts, leases and further messages do not help, since a cut may last for any time and drops them all.

## A running majority that is given up

Split a site into M, with most voters, and R. Nothing passes between them, nor by way of another site.

| History | What happens | What is required |
|---|---|---|
| 1 | R loses power. | M binds a tag with no operator. A site survives the loss of a minority. |
| 2 | M loses power. The operator runs `give-up` on R. | R binds that tag. That is what the command is for. |
| 3 | Both run. The operator runs `give-up` on R. | Only one side binds it. |

M cannot tell 3 from 1, and R cannot tell 3 from 2. So in 3 both bind. The same holds for "no" and "latest". There are only three ways out.

| Give up | The rule | Verdict |
|---|---|---|
| 1 | M waits for the operator whenever a machine is silent | R can be one machine and a newcomer, so the loss of any machine would stop names. It was [built and dropped](restored-disks.md). |
| 2 | `give-up` accepts only machines that refuse connections | One that has burnt refuses nothing, so its site could never publish again. And a firewall can refuse for one that runs. |
| 3 | Something outside Kettle stops M | That is the operator, as [the fault model](../docs/reference/promises.md#the-fault-model) says. |

Every case in which M can see a difference is closed.

| M can see | It then |
|---|---|
| That it was paused for 4 s | Starts a new epoch, which needs every voter |
| Any machine of R | Learns the later epoch, and ends its own |
| A site that R reaches too | Gets R's records before each answer, and fails a publish that has a conflict |
| That a third of the site has vanished | Doubts "no" and "latest" |

When the sides meet, no tag is lost, and one that was bound twice fails loudly.

## Wiped seeds in a fleet with no namespace

| History | What happens | What is required |
|---|---|---|
| 1 | Two new machines start, with the seeds among them. | An unknown identifier exits 3, and `kettle keep` exits 0, with no `init`. So it was in 0.2.0. |
| 2 | Those two had been part of a larger site. They are wiped, and cut off. | Neither. |

The disks are empty in both, and the settings name no other machine. Only the operator can tell them apart, by `kettle init` or by `--bootstrap-expect`.

I tried giving up 1: no site denies an identifier until it is founded. That is one condition less in `names.Service.Qualify`. But every site that only follows a hub then answers a mistyped identifier with
"try again", for ever. Three tests of released behaviour failed in a partial run, among them the one in which a private addition's identifier is unknown. So it was dropped.

The larger side does know better, and [now says so](bugs/a-site-left-out-an-order-of-its-wiped-seeds.md).

## Snapshots, and a keeper that nobody else has met

| History | What happens | What is required |
|---|---|---|
| 1 | Most voters are cut off, and the power fails. All machines return. | The site goes on with no operator. |
| 2 | Before the power fails, a new machine joins those voters and publishes. They return from snapshots, and it stays off. | The site waits for it. |

No disk that answers has a trace of that machine. A cure is to confirm nothing until most of the *register* has saved it, so that a minority of snapshots leaves a trace. But then a site could not be stopped down to two machines,
or lose them one at a time, and snapshots of that majority would do the same again. In a site of over 64, the trace may exist, but waiting for every one of thousands of machines would make each power cut need the operator.
Neither was built. The tag returns with its keeper.

## A wait of the same kind

Of three voters, A runs, B restarts and C is silent. In the twin, B and C had confirmed a tag without A, and B is a snapshot. One old disk and one crash are within the fault model, so A and B must wait for C.

Two kinds of evidence could shorten that, and neither was built. A leader's lease would show that A has missed nothing, but only if A led and B is back within a second. A note outside the data folder, in memory
that the kernel keeps, would show that B's disk is not old, but not after a reboot or in a new container.
