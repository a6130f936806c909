//go:build linux

package objectstore

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnObjectThatIsRewrittenBehindItsGatewayNeverComesBackOld(t *testing.T) {
	const corrupt = 8
	s := startStore(cluster.New(t, 0))
	old := s.put("step-1/model.bin", 2*mib, withDigest)
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, UserMetadata: map[string]string{"X-Amz-Checksum-Sha256": checksum(old)}}
	_, err := s.admin.PutObject(s.Context(), bucket, "step-2/model.bin", bytes.NewReader(old), int64(len(old)), options)
	s.Must(err)
	nodes := s.Serve(2)
	s.says(s.pull(s.as(nodes[0].User, "root"), nodes[0], "s3://"+bucket+"/step-1/").ends(0, files{"model.bin": old}), "Verified")

	// The site has seen the first object before its rewrite, and has never seen the second.
	for _, step := range []string{"step-1", "step-2"} {
		file, later := filepath.Join(s.folder, bucket, step, "model.bin"), time.Now().Add(time.Hour)
		s.Must(os.WriteFile(file, make([]byte, len(old)), 0o644))
		s.Must(os.Chtimes(file, later, later))
		for _, p := range s.pullEverywhere("s3://" + bucket + "/" + step + "/") {
			s.says(p.ends(corrupt, nil), "do not match the digest")
		}
	}
	want := files{"model.bin": s.put("step-1/model.bin", 2*mib, withDigest)}
	for _, p := range s.pullEverywhere("s3://" + bucket + "/step-1/") {
		s.says(p.ends(0, want), "Verified")
	}
}
