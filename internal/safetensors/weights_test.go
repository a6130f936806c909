package safetensors

import (
	"strings"
	"testing"
)

func TestWeightsAreToldFromLogsAndFromATrainersState(t *testing.T) {
	for files, want := range map[string][2]bool{
		"model.safetensors u/pytorch_model-00001-of-00002.bin m.GGUF __3_0.distcp mp_rank_00_model_states.pt": {true, true},
		"weights v.data-00000-of-00002 d/0123456789abcdef0123456789abcdef kernel/0.1":                         {true, true},
		"optimizer.pt training_args.bin rng_state_3.pth random_states_0.pkl":                                  {true, false},
		"mp_rank_00/model_optim_rng.pt model_and_optim/__0_0.distcp optim-adam/model.pt optimized.onnx":       {true, true},
		"optimizer_0/__0_0.distcp optim_world_size_1_rank_0.pt extra_state_world_size_1_rank_0.pt data.pt":    {true, false},
		"model/zero_pp_rank_0_mp_rank_00_optim_states.pt custom_checkpoint_0.pkl recipe_state.pt":             {true, false},
		"config.json tokenizer.model train.log stdout nohup.out events.out.tfevents.17.host.4.0 w.bin/notes":  {false, false},
	} {
		for file := range strings.FieldsSeq(files) {
			if got := [2]bool{IsWeights(file), IsModel(file, 1)}; got != want {
				t.Errorf("that %s has tensors, and the model's, is %v", file, got)
			}
		}
	}
}
