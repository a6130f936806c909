# The origin link goes to the release with the least left

2027-01-05

## The problem

Releases took equal shares of the origin link. A small one behind three large ones took 2.1 times its floor, and thirty equal ones all
ended together: the mean wait was 0.83 of the last.

## The design

Shortest remaining work first gives the least mean wait, and costs the last release nothing. It needs no flag for urgency, which users
would all set. Two things had to be added to it.

- **A large release must not stop** under a stream of small ones. A tenth of the link goes to the release that has waited longest, and a
  new release gets its first lease at once.
- **The coordinator must know a release's size.** A node opens only some files of a large release at a time, so that release looked
  small. A want now says how many bytes will follow.

| Simulated | Equal shares (7e69a4a) | Least left first (6ac6531) |
|---|---|---|
| A small release behind three large ones, wait over floor | 1.69 | 1.165 |
| Thirty equal releases, mean wait over the last | 0.83 | 0.55 |

Of the 0.165 that is left, 0.11 is the others' tenth. With real processes, `urgent` went
from 2.1 times its floor to 8.2 and 8.8 s, which passes.

## The last lease (2027-01-08)

Leases shortened as the whole site's work ran out, which never happens to a small release among large ones. Its last lease was a full one with an eighth of the link, and took 1.3 s in a real run. They now shorten
by what is left of their own release. Simulated, a floor of 6 s takes 1.21 times that against 1.35, and one of 20 s 1.15 against 1.17.
