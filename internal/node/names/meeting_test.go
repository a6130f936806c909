package names

import (
	"strconv"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAFileThatPartsShareCountsOnce(t *testing.T) {
	t.Parallel()
	const parts, shared = 1100, 1000
	files := make([]source.Entry, shared+1)
	for i := range shared {
		files[i] = shard("shared"+strconv.Itoa(i), 'a')
	}
	var ms meetings
	now := time.Now()
	for index := 1; index <= parts; index++ {
		files[shared] = shard(strconv.Itoa(index), 'b')
		call := wire.PartCall{Name: target.Repo, Tag: "v2", Part: source.Part{Index: index, Count: parts}, Files: files, Waited: 1}
		if reply, err := ms.attend(call, now); err != nil || reply.Lacking != parts-index {
			t.Fatalf("after part %d, %d are lacking: %v", index, reply.Lacking, err)
		}
	}
	if held := ms.expire(now.Add(2 * partLife)); held != 0 {
		t.Errorf("%d files are left", held)
	}
}
