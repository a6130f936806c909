# Commands to the fleet, and naming who holds it up

**The problem.** To see a machine's disk or remove a release, an operator had to log in to it. A silent machine was only an
address, and a site that waited for one said "only a silent node may have them" without saying which.

## A command is not an order

I considered three ways to reach other machines, and built only the last.

1. Add actions to the order that `prefetch` sends. An earlier release ignores fields that it does not know, so it would read
   "remove this release" as "fetch it". And a misspelt host would be found only after the others had acted.
2. Connect to each machine directly. That is 900 handshakes for each command, and fails for a machine that is reached only
   through a relay.
3. Get each site's list from its coordinator, choose on the issuing machine, and then send a command to those addresses through
   the coordinators. They keep only the way back, so a takeover loses nothing that a repeat does not restore.

Results share the coordinator's sessions with heartbeats, so at most 64 machines of a site are asked in one second without
having answered.

`prefetch --host` does use the order, since it must include machines that join later. An older coordinator would drop the list
of hosts and fill every disk. The order therefore also has a selector term that only a named machine meets.

`kettle rm --host "$EMPTY"` is refused. Otherwise a script's mistake would remove the release from the machine that it runs on.

## The names of silent machines

A coordinator learns names as sessions start. So its successor would not know the name of the one machine that is surely
silent: the old coordinator. Putting names in the roster would make every member's copy several times larger. Reverse DNS
gives no labels. Instead the coordinator sends its successors what they lack, 64 machines a second, and then nothing.

## Holdups

The obvious carrier was the heartbeat's list of warnings, which `status` and the page show already. But heartbeats go to every
member several times a second, and a site with a holdup is often one whose links are thin. Holdups have a message of their own,
sent on a change and every three seconds while there are any.

Being the only holder of a piece is not enough to be named: that would blame a healthy holder whenever the one machine that wants
the file downloads slowly. A machine is named when pieces depend on it *and* the lease table has its own reason to doubt it, for
two seconds in a row. No decision depends on the result, so a wrong name costs no bytes.

## What is new in an organisation

The simplest rule is to prefetch whichever repository changes. But owners edit the READMEs of old models all the time, and each
edit would put 140 GB on every machine. Going by the date of creation alone fails the other way, since releases are often
uploaded in private weeks ahead. So a repository is new when it *appears* in the list, and has changed within 30 days. The list
has each repository's commit, so following costs one request a look for each page of it, however many are followed.
