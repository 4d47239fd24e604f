package format

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/storage/datadir"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// Release c821ef6d added the field reservation to format version 3. An earlier binary that drops it must fail the checksum.
func TestIdentityWithReservation(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		path, options := t.TempDir(), datadir.Options{ClusterID: "cluster-a", NodeName: "node-a"}
		directory, err := datadir.Open(path, options)
		storagetest.RequireNoError(t, err)
		content, err := os.ReadFile("testdata/identity-with-reservation.json")
		identityPath := filepath.Join(path, "identity.json")
		storagetest.RequireNoError(t, errors.Join(err, os.WriteFile(identityPath, content, 0o600), directory.Reopen()))
		expected := generation.Reservation{Counter: 3, Participants: 18446744073709551557}
		if state := directory.GetState(); state.Reservation != expected || state.Phase != generation.PhaseFrozen {
			t.Errorf("the state is %+v, expected a frozen one with the reservation %+v", state, expected)
		}
		storagetest.RequireNoError(t, directory.Close())

		var fields map[string]json.RawMessage
		storagetest.RequireNoError(t, json.Unmarshal(content, &fields))
		delete(fields, "reservation")
		content, err = json.Marshal(fields)
		storagetest.RequireNoError(t, errors.Join(err, os.WriteFile(identityPath, content, 0o600)))
		_, err = datadir.Open(path, options)
		storagetest.RequireErrorContains(t, err, "checksum mismatch")
	})
}
