# Upgrades and alerts without an operator

2027-01-08

An operator's trial of 1e4ae05 found that a rollout could not end, that the .deb stopped at a prompt, and that a hub which was down before a pull began
raised no alert in 18 minutes.

## Readiness across a break in the protocol

The first upgraded machines have no majority, so they were not ready, so no more were upgraded.

| Option | Why not |
|---|---|
| Leave the site out of readiness | A rollout with a wrong key would run to its end |
| Speak the previous protocol too | Every message twice, for an event that extensible messages make rare |
| **Ready while a machine of the site has lately proven the key, and spoken an earlier protocol** | Chosen. The hello already says that |

The cost is that those machines cannot download until they are the majority. In a site of nine, two upgraded machines fetched nothing, and eight took 6 s.

To test that ordinary releases mix, a build overlay adds a field to every structure of every message, and a frame of a new kind after each. It rolls through four
machines in mid-pull. With a decoder that refuses unknown fields, the test fails at the first.

## The package

`kettle.toml` is no longer a conffile; a first install copies it. A drop-in folder was the other way, but the machines that had already overwritten the file
would still have met the prompt at the next changed comment.

A wildcard cannot be bound while systemd listens on one address of that port. So for `endpoint = "0.0.0.0:7480"` the daemon binds each of the machine's
other addresses. Writing a drop-in from postinst would have mended one upgrade and no later edit.

## Descriptors

A pull of 3,000 small files under a limit of 1,024 failed if its mirror accepted 20 connections a second. At the failure the daemon had 575 sockets and 439 stored files
open. Go goes on dialling after a request has taken another connection. `MaxConnsPerHost` counts those too: the peak fell to 69 sockets, and the pull took 6 s.
Cancelling each dial with its request would leave pending TLS handshakes, and keep the pool of a distant hub from growing.

## Finding a site

Every address of a name in `--join` is a seed, which is probed and counted. So `--discover` is another setting, and gives 16 contacts that count for nothing. They are
ranked by a hash, since a new choice restarts a search.

Polling clouds' metadata services for notices was left out. It is one client for each cloud, and leaving two minutes early would stop the pulls of a job that is still running.

## Alerts

Prometheus 2.42 ran the shipped rules for 440 s against seven sites of three daemons.

| Fault | Pending after | Firing after |
|---|---|---|
| None | never | never |
| Hub down before a pull, or before a request to the endpoint | 30 s | 333 s, `OriginFailing`; 348 s, `LookupsWaiting` |
| Hub answers 429 | 15 s, `OriginLimits` | 333 s, `LookupsWaiting` |
| Every pull refused | 61 s | 364 s, `LookupsRefused` |
| Quota too small | | 30 s, `PullsFailing` |
| One machine of three on a new protocol | 15 s, `ProtocolSkew` and `Warnings` | not within the run, and no `SiteSplit` |

The rules for lost copies were added later, and have run only under `promtool`.
