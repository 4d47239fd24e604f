package archivefile

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

const (
	// manifestPrefix ends with the format's version. No protobuf message starts with it, so a release that frees
	// records without receipts refuses the manifest.
	manifestPrefix = "\x00\x02"
	// legacyBatchLength divides the tokens of a manifest of version 1, which is an rpc.FreeFinishedRequest.
	legacyBatchLength = 200
)

func encodeManifest(batches []Batch, instance uint64) []byte {
	w := wire.Writer{Data: []byte(manifestPrefix)}
	wire.PutList(&w, batches, func(w *wire.Writer, batch Batch) { wire.PutList(w, batch, (*wire.Writer).PutBytes) })
	w.PutUint(instance)
	digest := sha256.Sum256(w.Data)
	return append(w.Data, digest[:]...)
}

func decodeManifest(manifest []byte) (batches []Batch, instance uint64, isIntact bool) {
	content, hasPrefix := bytes.CutPrefix(manifest, []byte(manifestPrefix))
	if !hasPrefix {
		request := &rpc.FreeFinishedRequest{}
		err := proto.Unmarshal(manifest, request)
		return slices.Collect(slices.Chunk(Batch(request.Tokens), legacyBatchLength)), 0, err == nil
	}
	reader := &wire.Reader{Data: content}
	batches = wire.GetList(reader, func(r *wire.Reader) Batch { return wire.GetList(r, (*wire.Reader).GetBytes) })
	instance = reader.GetUint()
	return batches, instance, bytes.Equal(encodeManifest(batches, instance), manifest)
}
