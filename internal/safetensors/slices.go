package safetensors

import (
	"encoding/json"
	"math"
)

// Each rank of a PyTorch trainer saves its slice of a tensor under the whole tensor's name. HuggingFaceStorageWriter
// says in the header's metadata where each slice starts.

// placeSlices sets Before for the tensors that the metadata describes. Shapes has the shape of each. Metadata is free
// text, so whatever cannot be understood is ignored.
func placeSlices(tensors []Tensor, shapes []json.RawMessage, metadata json.RawMessage) {
	var fields struct {
		Sharding string `json:"DCP_SHARDING_INFO"`
	}
	var slices map[string]struct {
		Offsets [1]int64 `json:"saved_offsets"`
	}
	if json.Unmarshal(metadata, &fields) != nil || json.Unmarshal([]byte(fields.Sharding), &slices) != nil {
		return
	}
	for i, t := range tensors {
		var rows [1]int64
		firstRow := slices[t.Name].Offsets[0]
		if firstRow <= 0 || json.Unmarshal(shapes[i], &rows) != nil || rows[0] <= 0 {
			continue
		}
		// The bound leaves room to add offsets in files.
		if rowLength := (t.End - t.Start) / rows[0]; rowLength <= math.MaxInt64/4/firstRow {
			tensors[i].Before = firstRow * rowLength
		}
	}
}
