#!/bin/bash
#SBATCH --job-name=train
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=8
#SBATCH --gpus-per-node=8
#SBATCH --time=12:00:00
#SBATCH --signal=USR1@120
#
#   sbatch train.sbatch org/model python train.py
#
# See docs/guides/slurm.md.
set -eu

model=${1:?give a model, then the command}
shift

# Each task holds the model on its own machine. The tasks on one machine share one copy.
exec srun --kill-on-bad-exit=1 kettle run "$model" --timeout 30m -- "$@"
