# Aliases

## The problem

An evaluation team wanted to call step 1 `best`. The only way was to publish its files again under that tag. The tag then became the latest, so workers loaded
`step-3, best, step-4`. Three steps later `--keep 3` unpublished it, and it could never name another step. All of that followed the documented rules.

So an alias must move, must take no place in the order of tags, and must keep its tag alive. It is the first thing in the table that both changes its value and decides which bytes a user gets.

## What kind of record

Nothing here was timed: a move is one round of the voters and one call to each other site. The options differ in what they get wrong.

| Option | What goes wrong |
|---|---|
| A register like a standing order, where the higher generation wins and a generation is the time | After a split, one side's move is dropped with no word, although its command exited 0, and a clock chooses which. For an order that costs a download. For `prod` it serves the wrong model. |
| A register that only the first site may change, as it binds tags | Tags fall back to the next site in a split, so this has the same conflict, and a detour as well. |
| A set of moves, each fixed by its command with the moves that it replaces | Two commands in one site replace the same move, and make a conflict with no split. |
| **The same, and the leader refuses a move that has not seen the present ones** | Two sites that move an alias within one round trip get a conflict, although they are connected. |

We took the last. The set only grows, so tables merge in any order, and an old disk undoes nothing. The alias means what the unreplaced moves say. If they differ, pulls exit 8 and show both, as for a tag
that was bound twice. Unlike that tag, the alias is mended by the next move, which replaces both.

A leader that filled in the replaced moves by itself would need no retry. But a request of a killed command could then arrive after a later command had exited 0, and undo that. With the refusal, only a daemon whose command still runs tries again.

**A command that is sent again.** The move's random ID is in the command's plan before anything is proposed. The leader answers a known ID with the record that it has, whatever has happened since.

## Retirement

`--keep` chooses its tags from the table, and commits their ends a moment later. An alias could be made in between, exit 0, and lose its tag. The first idea was to check again before the commit, which only narrows that gap.
Now the leader decides both, in the order of one subject: it leaves a tag with an alias out of a retirement, and refuses an alias of a tag that has ended. The retiring node then sends other sites only the ends that its own voters took.

Between sites, `kettle alias` has every site save the move, and then looks at the tag once more. So either the other site's leader had the alias first, or the command sees the end and fails. In a split nobody can know,
and the retirement wins, since the files may be gone. The alias then exits 3 and says why.

## Unpublish

We considered refusing to unpublish a tag that has an alias. But `unpublish` is how bad weights are withdrawn in a hurry, and the user has named the tag. So it goes ahead and names the alias. The alias stays, so publishing the same files again mends it.
`unpublish` of the alias itself is refused, since it could mean either thing.

## What else believed that a tag never moves

The table was the smaller half. These took any revision other than `latest` to be fixed:

- A slow pull into the hub's cache would have moved `refs/prod` back over a later pull's. It now asks again, since the order of tags says nothing about the order of moves.
- A pull whose tag is retired under it starts over, as one of the latest does.
- `prefetch --follow` went only forward among tags, so it would have ignored a rollback. It and `watch` compare the number of moves, which also keeps a restored disk from taking them back.
