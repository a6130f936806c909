# A cut GGUF file retired the last whole step

Found by: a review of the fix for [unfinished torch saves](an-unfinished-torch-save-retired-the-last-whole-step.md).

2027-01-10

**How it showed.** `publish --keep 1` removed the last whole step for one whose weights were cut short, unless they were safetensors or a zip archive.

**Cause.** Nothing read the other formats.

**Fix.** Package `tensorfile` walks the structure of GGUF, NumPy, HDF5, MessagePack, ONNX and pickle files, and of torch's older format, and says whether the file ends early. Such a file is noted as one with holes is, so it is published and retires nothing more whole.
A file that the walk does not understand is never called cut.

| Option | Verdict |
|---|---|
| Compare each file's size with the last step's | It needs no format. But pickles and compressed files vary by themselves, so it needs a threshold, which a late cut passes. And a change of precision looks like a cut. |
| A library for each format | Each would decode the tensors too, and HDF5's needs C. A walk that only skips is a few dozen lines. |

**What no check can see.** Raw values, as in `.onnx_data` or a headerless `.bin`: a cut file is also the finished save of a smaller model.

**Cost.** The headers are read twice for each publish. A pickle of millions of small objects is walked for at most 16 million reads, and then believed.

**Tests.** `TestAFileIsCutUnlessItIsWhole` tries every length of a sample from each format's own library. `TestRawValuesAreNotCut`, `FuzzIsCut`, `TestAStepThatLacksItsWeightsRetiresNoWholeOne`.
