# A publish that was not whole

Found by: the independent review of 068da50.

2027-01-05

`publish` exited 0 with less than the folder held, and the guide then lets the user delete the folder. There were two causes.

The identifier skips `.git` and `.cache` at any depth, and nothing said so. The manifest cannot change, and refusing such folders
would refuse every download of the hub's own client, so `publish` now names each path that it left out, also in its JSON.

An import copied as many bytes as `stat` reported, and compared only those. A file on a filesystem that reports too little was
cut short. `add` and `publish` now read one byte past the size, as `hash` always did, and exit 8 if there is one.

It costs one more walk of the folder. `TestPublishNamesWhatItLeavesOut` and `TestAFileThatIsLongerThanItsSizeIsRefused` show the two.
