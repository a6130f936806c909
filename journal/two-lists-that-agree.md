# Two lists that agree

2027-01-08

**The problem.** A lookup of an S3 prefix could give a folder that never was: an index without its shard, or objects of two uploads. It listed twice and trusted the second
round, and skipped that for one object. Against a store that writes at random between requests and records its true states, it failed on the second of 400 seeds.

| Option | Verdict |
|---|---|
| Version identifiers | They need a versioned bucket, and the moment chosen may still be halfway through an upload. |
| List until two lists are equal | Sound, but a prefix with a live log, or one that keeps growing, is never pulled. |
| **The same, with two exits** | Chosen; all 400 seeds pass. One page is of one moment, so it stands once every object has been seen as it lists it. Objects that change between all of five lists are taken as last seen: a pull that wants one finds it changed at its `If-Match`. |

**Cost.** A prefix of one object takes a second list, and one with live logs five. One of over 1,000 objects that gains a key between every two lists waits, and says why.

**Objects that stand for folders** are known by what they say of themselves, or by being empty and having others under their name. A list need not have sizes, so this is decided after the `HEAD`.

The second exit was unsound for several objects. [Both have since changed](bugs/a-prefix-that-never-rests.md).
