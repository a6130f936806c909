#!/bin/sh
# usage: install-engines.sh FOLDER
# Makes FOLDER/venv/bin/python, in which vLLM and SGLang can load a model with no GPU. HUB_PYTHON is as in doc.go.
# Every version is fixed, and no dependency is resolved, so a new release of a package changes nothing.
set -eu
folder=$1
python=$folder/venv/bin/python

# A download may fail for a moment.
retry() { "$@" || { sleep 10 && "$@"; } || { sleep 30 && "$@"; }; }

"$HUB_PYTHON" -m venv --system-site-packages "$folder/venv"
packages=$("$python" -c 'import sysconfig; print(sysconfig.get_path("purelib"))')
retry "$python" -m pip install --quiet --no-deps --requirement "$(dirname "$0")/engines.txt"

# The engines' wheels are for GPUs, and not all for this Python. Only their Python code is used.
retry "$python" -m pip download --quiet --no-deps --only-binary :all: --python-version 3.11 --dest "$folder/wheels" vllm==0.36.0 sglang==1.0.2
for wheel in "$folder"/wheels/*.whl; do
	"$python" -m zipfile --extract "$wheel" "$folder/source"
done
rm -r "$folder/wheels"
"$python" -c 'import os, sys; print(os.path.abspath(sys.argv[1]))' "$folder/source" >"$packages/engines.pth"

# PyPI's torchvision does not load against conda-forge's torch.
retry micromamba create --quiet --yes --no-deps --prefix "$folder/vision" --channel conda-forge 'torchvision=0.28.0=cpu_py312*'
cp -r "$folder"/vision/lib/python3.12/site-packages/torchvision* "$packages"

# The tests' programs then start in half the time. Some files of the engines are templates, and do not compile.
"$python" -m compileall -qq -j 4 "$folder/source" >/dev/null 2>&1 || true
echo "ENGINES_PYTHON=$python"
