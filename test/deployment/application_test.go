package deployment_test

import (
	"context"
	"errors"
	"log"
	"math"
	"os"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight/freightcli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/internal/bench"
	embeddednode "github.com/galloway-freight/fencetx/node"
)

// releaseVariable makes the test binary act as a release, "1" or "2", of an application's binary.
// Release 2 has more procedures.
const releaseVariable = "DEPLOYMENT_TEST_RELEASE"

// embeddingVariable replaces the command `node` with a program that calls node.Start.
const embeddingVariable = "DEPLOYMENT_TEST_EMBEDS_NODE"

func TestMain(m *testing.M) {
	release := os.Getenv(releaseVariable)
	if release == "" {
		m.Run()
		return
	}
	if os.Getenv(embeddingVariable) != "" {
		embedded, err := embeddednode.Start(context.Background(), os.Args[len(os.Args)-1], newApplication(release))
		if err == nil {
			err = embedded.Wait()
		}
		log.Fatal("the embedded node has stopped: ", err)
	}
	root := cli.NewCommand("application", newApplication(release),
		cli.Options{Version: "release-" + release, RegisterFaultProcedures: bench.RegisterProcedures})
	root.AddCommand(append(freightcli.NewCommands(), bench.NewCommand())...)
	os.Exit(cli.Execute(root))
}

// visit adds 1 to the visit count of Site, once for each ID.
type visit struct{ ID, Site string }

// The outputs of the visit procedures name the versions that ran at the coordinator and at the shard.
var (
	recordVisitV1 = fencetx.NewProcedure[visit, string]("test.record_visit.v1")
	recordVisitV2 = fencetx.NewProcedure[visit, string]("test.record_visit.v2")
	countVisitV1  = fencetx.NewProcedure[visit, string]("test.count_visit.v1")
	countVisitV2  = fencetx.NewProcedure[visit, string]("test.count_visit.v2")
	getVisitCount = fencetx.NewProcedure[string, int64]("test.get_visit_count")
	// crashNode ends its process without crash output, so only the clients can limit its repeats.
	crashNode = fencetx.NewProcedure[struct{}, struct{}]("test.crash")
	// sleepForByte sleeps for as many seconds as the first byte of its input says.
	sleepForByte = fencetx.NewProcedure[[]byte, struct{}]("test.sleep")
)

func getCountKey(site string) fencetx.Key { return fencetx.Key{Site: site, Name: "visits"} }

func newApplication(release string) fencetx.Application {
	application := freightservice.NewApplication()
	registry := application.Registry
	countVisitV1.Register(registry, func(ctx context.Context, tx *fencetx.Tx, input visit) (string, error) {
		return "v1", countVisit(ctx, tx, input)
	})
	recordVisitV1.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input visit) (string, error) {
		version, err := countVisitV1.Call(ctx, tx, getCountKey(input.Site), input)
		return "v1/" + version, err
	})
	getVisitCount.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, site string) (int64, error) {
		return tx.GetCounter(ctx, getCountKey(site))
	})
	sleepForByte.RegisterPublic(registry, func(ctx context.Context, _ *fencetx.Tx, input []byte) (struct{}, error) {
		select {
		case <-ctx.Done():
			return struct{}{}, context.Cause(ctx)
		case <-time.After(time.Duration(input[0]) * time.Second):
			return struct{}{}, nil
		}
	})
	crashNode.RegisterPublic(registry, func(_ context.Context, _ *fencetx.Tx, none struct{}) (struct{}, error) {
		os.Exit(2)
		return none, nil
	})
	registerCrashProcedures(registry)
	if release == "1" {
		return application
	}
	countVisitV2.Register(registry, func(ctx context.Context, tx *fencetx.Tx, input visit) (string, error) {
		return "v2", countVisit(ctx, tx, input)
	})
	recordVisitV2.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input visit) (string, error) {
		version, err := countVisitV2.Call(ctx, tx, getCountKey(input.Site), input)
		if errors.Is(err, fencetx.ErrUnknownProcedure) {
			version, err = countVisitV1.Call(ctx, tx, getCountKey(input.Site), input)
		}
		return "v2/" + version, err
	})
	return application
}

func countVisit(ctx context.Context, tx *fencetx.Tx, input visit) error {
	marker := fencetx.Key{Site: input.Site, Name: "visit/" + input.ID}
	if _, err := tx.Get(ctx, marker, fencetx.ForUpdate()); !errors.Is(err, fencetx.ErrNotFound) {
		return err
	}
	err := tx.Add(ctx, getCountKey(input.Site), 1, 0, math.MaxInt64)
	if errors.Is(err, fencetx.ErrNotFound) {
		err = tx.PutCounter(ctx, getCountKey(input.Site), 1)
	}
	if err != nil {
		return err
	}
	return tx.Put(ctx, marker, []byte("counted"))
}
