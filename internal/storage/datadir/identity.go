package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	// formatVersion covers the layout and the contents of the log and the store.
	formatVersion = 3
	// minFormatVersion is the oldest version that Open reads. It raises the version before it writes anything else.
	minFormatVersion = 1
)

// identity is the contents of the identity file.
type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeName      string `json:"node_name"`
	// State has only the instance in version 2, and nothing in version 1.
	generation.State
	// Checksum is the result of computeChecksum. Version 1 has none.
	Checksum uint32 `json:"checksum,omitzero"`
}

// computeChecksum omits NodeName, so that an operator can repair the file with another node's copy.
func (i identity) computeChecksum() uint32 {
	data := fmt.Appendf(nil, "%d %d %d %s", i.FormatVersion, i.Instance.CreatedAt, i.Instance.Nonce, i.ClusterID)
	if i.FormatVersion >= 3 {
		state, _ := json.Marshal(i.State) // Every State has an encoding.
		data = append(data, state...)
	}
	return crc32.ChecksumIEEE(data)
}

// migrateState returns the state of a directory of version 1 or 2, whose instance becomes generation 0.
func (i identity) migrateState() generation.State {
	id := i.Instance
	if i.FormatVersion == 1 {
		id = instance.Legacy
	}
	return generation.State{Instance: id, Generation: generation.GetInitialID(id)}
}

func writeIdentity(fs vfs.FS, path string, value identity) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	value.Checksum = value.computeChecksum()
	return errors.Join(json.NewEncoder(file).Encode(value), file.Sync(), file.Close())
}

// isNewIdentity reports whether the file at path is that of a node which has not joined a cluster.
func isNewIdentity(fs vfs.FS, path string, mayBeIncomplete bool) (bool, error) {
	data, err := fsutil.ReadFile(fs, path)
	var stored identity
	isComplete := json.Unmarshal(data, &stored) == nil
	return (isComplete || mayBeIncomplete) && !stored.Instance.IsValid(), err
}

// verifyIdentity returns the contents of the file at path. It fails unless the file names the cluster
// and the node of expected, in a version that this program reads.
func verifyIdentity(fs vfs.FS, path string, expected identity) (identity, error) {
	data, err := fsutil.ReadFile(fs, path)
	if err != nil {
		return identity{}, err
	}
	var actual identity
	err = json.Unmarshal(data, &actual)
	switch {
	case actual.FormatVersion > formatVersion:
		// Checked before err, because a newer format may have changed the type of another field.
		err = fmt.Errorf("format version is %d, but this program supports versions up to %d; use a newer release",
			actual.FormatVersion, formatVersion)
	case err != nil:
		err = fmt.Errorf("%s is invalid: %w; "+identityAdvice, identityName, err, expected.NodeName)
	case actual.FormatVersion < minFormatVersion:
		err = fmt.Errorf("%s is invalid: format_version is %d; "+identityAdvice, identityName, actual.FormatVersion, expected.NodeName)
	case actual.Checksum != 0 && actual.Checksum != actual.computeChecksum():
		err = fmt.Errorf("%s is invalid: checksum mismatch; "+identityAdvice, identityName, expected.NodeName)
	case actual.ClusterID != expected.ClusterID:
		err = fmt.Errorf("belongs to cluster %q, but this node is configured for cluster %q", actual.ClusterID, expected.ClusterID)
	case actual.NodeName != expected.NodeName:
		err = fmt.Errorf("belongs to node %q, but this node is configured as %q", actual.NodeName, expected.NodeName)
	}
	return actual, err
}
