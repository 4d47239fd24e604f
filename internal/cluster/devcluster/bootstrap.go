package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// getBootstrapMarkerPath returns the path of the file that has the ID of the cluster's instance.
func (l *Layout) getBootstrapMarkerPath() string { return filepath.Join(l.Directory, "bootstrapped") }

// Bootstrap creates the cluster, once for each directory, so that no empty cluster replaces one whose nodes have lost
// their data. It needs every node to run.
func (l *Layout) Bootstrap(ctx context.Context) error {
	if _, err := os.Stat(l.getBootstrapMarkerPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.BootstrapIfEmpty(ctx)
}

// BootstrapIfEmpty creates a cluster unless a node has data, also after an earlier one. It needs every node to run.
func (l *Layout) BootstrapIfEmpty(ctx context.Context) error {
	result, err := admin.NewClient(l.Nodes[0].URL).Bootstrap(ctx, func(string) {})
	if err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	return durablefile.ReplaceContent(l.getBootstrapMarkerPath(), 0o644, []byte(result.Instance+"\n"))
}

// checkDataExists refuses a cluster that has been created, and of which no node has a data directory.
func (l *Layout) checkDataExists() error {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	hasData := func(node Node) bool { return exists(node.DataDirectory) }
	if exists(l.getBootstrapMarkerPath()) && !slices.ContainsFunc(l.Nodes, hasData) {
		return fmt.Errorf("every node of the cluster in %s has lost its data; use a new directory to start an empty cluster", l.Directory)
	}
	return nil
}
