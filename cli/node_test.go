package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
)

func TestFaultProceduresAreRegisteredWithoutAnApplicationRegistry(t *testing.T) {
	layout, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: 3, EnableFaults: true})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	root := NewCommand("test", fencetx.Application{}, Options{RegisterFaultProcedures: func(registry *fencetx.Registry, _ string) {
		registry.PublishRecords("fault/")
		cancel()
	}})
	root.SetArgs([]string{"node", "--config", layout.Nodes[0].ConfigPath})
	err = errors.Join(root.ExecuteContext(ctx), layout.Close())
	if err != nil {
		t.Error(err)
	}
}

func TestVersionFlagMatchesTheVersionCommand(t *testing.T) {
	var outputs [2]strings.Builder
	for index, argument := range []string{"version", "--version"} {
		root := NewCommand("test", fencetx.Application{}, Options{})
		root.SetOut(&outputs[index])
		root.SetArgs([]string{argument})
		if err := root.Execute(); err != nil {
			t.Fatal(err)
		}
	}
	if outputs[0].String() != outputs[1].String() {
		t.Errorf("--version printed %q, expected %q", &outputs[1], &outputs[0])
	}
}
