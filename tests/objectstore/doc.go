// Package objectstore tests s3:// targets and presigned URLs, with real nodes and a real S3 server: versitygw, which
// the tests build from tools/s3.mod and start themselves.
package objectstore
