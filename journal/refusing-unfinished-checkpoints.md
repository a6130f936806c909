# Refusing unfinished checkpoints

2027-01-10

## The problem

A trainer published while its save was still under way, with `--keep 1`. The command exited 0, the broken step became the latest, and the last whole one was unpublished.

## Options

| Option | Verdict |
|---|---|
| Warn | The whole step is gone by the time that anybody reads the warning. |
| Refuse every `.safetensors` file that does not parse | Kettle would then refuse encrypted files, and any later version of the format. |
| Refuse only what a file's own header or an index shows to be unfinished | Chosen. Random bytes pass for a header's length with a chance of 5 in 10^12. |

The command checks before it stores anything, so a mistake costs no hashing. A file that was preallocated and not yet filled cannot be told from a finished one.

## What a real library does

The first rule was tried only on made-up folders. With transformers 5.17 and safetensors 0.8 it was wrong both ways.

- **It passed an interrupted `save_pretrained`.** The index is written last, and each shard is preallocated under a temporary name and then renamed. So no file is ever short, and no index ever lacks a shard.
  The signs are the temporary name, and a gap in a series such as `model-00001-of-00004`. An index outranks the numbers, since some released models are numbered wrongly.
- **It refused two folders that transformers loads.** A save in one file leaves the index of an earlier sharded save, and a download of `*.json` and `*.safetensors` brings `pytorch_model.bin.index.json`.
  Excusing every index that has none of its shards would pass a trainer that writes its index first. So the same model must also be there in another form.

- **It passed all shards without their index**, which transformers cannot load. But GGUF splits, `consolidated-…` files and the shards of torch.distributed.checkpoint need no index.
  So an index is demanded only of a whole series that has the name which transformers or diffusers give it, and lies beside a `config.json`, which they write first. Anyone else who writes just that must name the index with `--exclude`.

A folder that has only its `config.json` so far still passes, as does a save that is halfway through replacing an earlier one in place.

## Holes

`SEEK_HOLE` shows where a file has no data, but not why. A sound tensor of zeros, such as a fresh LoRA matrix or optimizer state, is a hole too after `cp --sparse=always`, or on ZFS with compression.
Refusing only a file that is all hole would still refuse a shard of such tensors, and would pass a writer that has filled one page. A network filesystem may report no holes at all.
So the same bytes would be published from one disk and refused from another. The check was not built.

## Parts

An index in part 1 names shards of other parts, so only the coordinator can check those, once all parts have met. The first rule excused a shard that the index's own part had excluded.
But ranks that share a folder divide it with `--include` and `--exclude`, so nearly every shard would have been excused. Each part now sends its filter, and a shard may be missing only if every part leaves it out.

## Later

Writers, holes and steps without weights are handled now: see [the bug](bugs/an-unfinished-step-retired-the-last-whole-one.md).
