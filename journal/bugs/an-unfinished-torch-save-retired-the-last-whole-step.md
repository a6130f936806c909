# An unfinished torch save retired the last whole step

Found by: an independent test of the fix for [unfinished steps](an-unfinished-step-retired-the-last-whole-one.md).

2027-01-10

`publish --keep 1` removed the last whole step for one with an empty `.bin` shard, a `model.pt` that was cut, a distributed save with no `.metadata`, only an optimizer's state, or a pipeline whose `unet/` had only its config.

**Cause.** One file with a name of weights and any bytes made a step whole. Only safetensors files were read, and a trainer's state was known only by the start of its base name.

**Fix.** Each of these now limits what the step retires. None refuses a publish.

- A zip archive without its end record is noted as holes are. `archive/zip` would not do, since a `.distcp` file is many archives in a row.
- Empty weights are counted from the list of files. A record by content would have marked every empty log.
- An empty `.distcp` file is no sign, since a rank with nothing to save leaves one. The missing `.metadata` is.
- The words for a trainer's state count anywhere in the path, unless the name also says "model". Since a name can mislead, a step with no tensors at all does not retire one that has only such files.

To compare the steps' sizes would catch more, but a change of precision or a switch to adapters would then keep the older steps for ever.

**Cost.** Up to 64 KiB more is read of each zip file, twice. A step that has a `config.json` in a folder without weights reads the older steps' lists of files.
A folder that is missing altogether, and that no index names, is still unseen. [Other formats](a-cut-gguf-retired-the-last-whole-step.md) came later.

**Tests.** `TestOnlyAnUnfinishedSaveIsLessWholeThanTheLast`, `TestAZipIsCutUnlessItHasItsEnd`, `TestAStepThatLacksItsWeightsRetiresNoWholeOne`.
