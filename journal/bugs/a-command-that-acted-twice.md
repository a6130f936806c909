# A command that acted twice

Found by: an independent test of publishing.

2027-01-09

An `unpublish` took effect, and its daemon was killed before it had answered. Another machine saw the tag gone, published the same files again, and deleted
its folder. When the daemon was back, the first command sent its request again, and the keepers deleted the confirmed release. `keep` and `unkeep` undid each
other in the same way, and a repeated `publish` brought back a tag that had been unpublished meanwhile.

The request named only the tag or the order. Each attempt worked out afresh what to change, and drew its own nonce.

The daemon now tells the command its plan, and waits for the answer, before it changes anything. The command sends the plan with each later request, and the
daemon commits those very records again, which changes nothing. [The design](../commands-carry-their-plan.md) has the alternatives.

Every other command that sends a request again was checked:

| Command | What a second request did | Now |
|---|---|---|
| `publish --keep` | Chose its victims again, a tag that had been brought back among them | It ends only those of its plan. |
| `give-up` | Gave up whoever was silent to a daemon that had just started | Exit 5, saying that the outcome is unknown |
| `drain`, `drain --undo` | Undid the opposite command | It goes on only if the machine is still as it left it. |
| `rm`, `gc`, `pin`, `unpin`, `unhold`, on a machine of no site | Acted on whatever was there by then | Exit 5, as on a machine of a site |
| `add` | Undid an `rm` | Exit 5 if the files may have been recorded, and otherwise it goes on |
| Those for other machines | None is sent | |
| `pull`, `prefetch`, `watch`, `run`, `path` | They ask for something as long as they run, and remove nothing | |

It costs one round trip on the daemon's socket. A command or a daemon of 0.2.0 still works with the other of this release, as it did in 0.2.0.

`TestAnUnpublishThatIsSentAgainSparesALaterPublish`, `TestAPublishThatIsSentAgainUndoesNoUnpublish`, `TestAChangeOfOrdersThatIsSentAgainUndoesNoLaterOne`,
`TestARetirementThatIsSentAgainChoosesNoOtherTag` and `TestAChangeWithoutARecordIsNotMadeAgainAfterARestart` show it.
