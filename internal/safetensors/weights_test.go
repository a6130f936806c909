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
		"config.json tokenizer.model train.log stdout nohup.out events.out.tfevents.17.host.4.0 w.bin/notes":  {false, false},
	} {
		for file := range strings.FieldsSeq(files) {
			if got := [2]bool{IsWeights(file), IsModel(file, 1)}; got != want {
				t.Errorf("that %s has tensors, and the model's, is %v", file, got)
			}
		}
	}
}
