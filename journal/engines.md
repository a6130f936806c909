# Plugins for vLLM and SGLang

## The problem

`kettle run` started an engine only after the last byte was on the disk, so 5 s of imports overlapped nothing, and a model larger than the store could not run at all. `kettle.open` cured that for
programs that call it. The two common engines do not.

## What `run --stream` is

The prototype gave the job a socket for one release. None is needed: a `kettle` command inside a job already gets the job's commit. So `--stream` is a hold of everything but the weights, and
variables that name the targets.

- **Other forms of the weights are left out too.** The first draft left out only `*.safetensors`. But older repositories have the same model for torch, TensorFlow and Flax, and Llama's have a `.pth`, so the job would
  have waited for more than it streams. The list has only well-known names. Whatever is left out still comes from the job's endpoint, at the same commit.
- **A release of nothing but tensors** holds nothing, and its `KETTLE_PATH` is empty.
- **No download starts in the background.** It would overlap the engine's imports, and on a cold site that is a real gain. But it would fetch every expert, fill a small store, and write
  to the disk that streams are meant to spare. This was reasoned and not measured. A stream that knew the ranks' slices before the engine did would be better than either.

## The plugins

vLLM has entry points for a loader and for a weight-transfer engine. The loader replaces one method of the default one, so quantization and the check for missing parameters stay vLLM's.

A weight transfer is one call on every rank. A bare name or an alias could move between two ranks' lookups, and give a model of two steps, so the engine refuses those. `load_weights` also says nothing of a
parameter that the step lacks, which would keep its old value. So the engine runs the default loader's check after it.

SGLang's formats are a fixed list, so its plugin wraps the default loader's iterator, and only for the targets of `run --stream`. Its update from a disk takes `watch`'s folder as it is.

## How far they run without a GPU

Both packages were installed with `--no-deps` beside a CPU build of torch 2.13, with transformers 5.27, triton, compressed-tensors, xgrammar and their pure Python dependencies: 2.4 GB in all.
torchvision had to come from conda-forge, like torch, since PyPI's did not load against that build.

PyPI's vLLM has no CPU kernels. The test replaces its check for Triton, its repacking of matrices, and `empty_cache`. The repacking matters: it can replace a weight by an empty tensor, and the comparison would then pass with anything.
With those three, vLLM builds its own Llama, loads it through the plugin and reloads it. Nothing computed a token.
