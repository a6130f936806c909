# Fetchers keep receipts for the slack

2027-01-04

## The problem

What a file had cost lived in the memory of the coordinator and three successors. A site that restarted as a whole
forgot it. We knew of one case: the only holder is paused, the others spend the slack, everyone is killed, and so on.
Five rounds cost 1.36 times the file, because each new coordinator assumed that all but 4% was spent, and spent that.

Writing the test showed a worse one. If the holder is stopped cleanly, its copy comes back sealed. The coordinator then
took the file for finished, and gave it all of its slack again: **2.00 times** after five rounds. I had believed the
documents' 4% a restart.

## The options

Only the last was built.

- **No slack after the accounts are lost.** One frozen fetcher would then stop any file of a restarted site for a minute,
  and the rule would have to cover sealed files too, for ever.
- **Successors write their copy to disk.** The copy is reset at every change of office, so each reset would need a rule
  for when the old one may go. It also helps only if one of those four comes back.
- **Each fetcher adds up its own charges, and the coordinator sums them.** Exact, until any one fetcher dies.
- **Each lease carries the file's total, and the fetcher keeps the highest.** The figure only grows, goes when the file
  goes, and is lost only with the last fetchers to work on it.

## What it costs

A release that loses nothing has nothing spent, and writes nothing. Receipts are read only when the accounts are lost. If
they counted all the time, a lease that was charged and then refunded, as when the origin fails, would ratchet the total up.

Both cases now cost 1.23 times the release, and no file passes 1.3. The guess that a file under way has lost all but 4% stays,
for when the last fetcher is dead.

## The coordinator's own (2027-01-08)

In a site of three whose other replica was the paused holder, only the fetcher had a receipt. A restart and the loss of that disk spent the slack twice. The coordinator now keeps receipts as a replica does.
