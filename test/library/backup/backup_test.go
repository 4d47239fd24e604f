package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// rereadNotifier calls onSecondEnd when it reaches its end after a Seek.
type rereadNotifier struct {
	*bytes.Reader
	onSecondEnd func()
	isRereading bool
}

func (r *rereadNotifier) Seek(offset int64, whence int) (int64, error) {
	r.isRereading = whence == io.SeekStart
	return r.Reader.Seek(offset, whence)
}

func (r *rereadNotifier) Read(buffer []byte) (int, error) {
	if r.isRereading && r.Len() == 0 {
		r.isRereading = false
		r.onSecondEnd()
	}
	return r.Reader.Read(buffer)
}

var errRestoreUnfinished = &fencetx.Error{Code: fencetx.CodeUnavailable, Reason: "restore_unfinished"}

// checkRefusedDuringRestore retries while a restarted node refuses for another reason.
func checkRefusedDuringRestore(ctx context.Context, t *testing.T, client *fencetx.Client) {
	t.Helper()
	for _, site := range []string{"", "site-01", "site-02", "site-03"} {
		var err error
		for isRefused := false; !isRefused; isRefused = errors.Is(err, errRestoreUnfinished) {
			_, err = fixture.IncrementProcedure.Run(ctx, client,
				fixture.Increment{Key: fencetx.Key{Site: site, Name: "counter"}, Delta: 1}, fencetx.WithMaxAttempts(1))
			if err == nil || ctx.Err() != nil {
				t.Fatalf("a write at site %q returned %v, expected a refusal", site, err)
			}
		}
		_, err = fixture.CollectRecords(client.Scan(ctx, fencetx.Key{Site: site}))
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	}
}

func checkGRPCRefusedDuringRestore(ctx context.Context, t *testing.T, urls ...string) {
	t.Helper()
	transport := virtualtest.NewTransport(t)
	transport.Protocols.SetUnencryptedHTTP2(true)
	arguments, err := json.Marshal(fixture.Increment{Key: fencetx.Key{Name: "counter"}, Delta: 1})
	fixture.RequireNoError(t, err)
	for _, url := range urls {
		service := rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC())
		for isRefused := false; !isRefused; isRefused = errors.Is(connecterror.Decode(err, true), errRestoreUnfinished) {
			_, err = service.Run(ctx, connect.NewRequest(&rpc.RunRequest{Procedure: fixture.IncrementProcedure.GetName(), Arguments: arguments}))
			if err == nil || ctx.Err() != nil {
				t.Fatalf("a write at %s returned %v, expected a refusal", url, err)
			}
		}
	}
}

func TestBackupAndRestore(t *testing.T) { virtualtest.Run(t, testBackupAndRestore) }

func testBackupAndRestore(t *testing.T) {
	ctx, source := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := source.Dial()
	model := map[string][]fencetx.Record{"": fixture.GenerateRecords(""), "site-02": fixture.GenerateRecords("site-02")}
	model["site-02"][1].Value = make([]byte, fencetx.MaxValueBytes)
	for _, records := range model {
		fixture.PutRecords(ctx, t, client, records)
	}
	input := fixture.Increment{Key: fencetx.Key{Site: "site-01", Name: "counter"}, Delta: 5}
	_, err := fixture.IncrementProcedure.Run(ctx, client, input, fencetx.WithIdempotencyKey("key"))
	fixture.RequireNoError(t, err)
	var isSoldOut atomic.Bool
	isSoldOut.Store(true)
	sellID := fixture.StoreClosure(func(context.Context, *fencetx.Tx) error {
		if isSoldOut.Load() {
			return fixture.ErrSoldOut
		}
		return nil
	})
	_, err = fixture.ClosureProcedure.Run(ctx, client, sellID, fencetx.WithIdempotencyKey("failed key"))
	fixture.CheckError(t, err, fixture.ErrSoldOut)
	isSoldOut.Store(false)
	backup, otherBackup := fixture.WriteBackup(ctx, t, client), fixture.WriteBackup(ctx, t, client)

	virtualtest.RunStep(t, "refusals change nothing", func(t *testing.T) {
		ctx, target := fixture.StartCluster(t, fencetxtest.Options{SiteCount: 4, StableLeaders: true})
		client := target.Dial()
		damaged := slices.Clone(backup)
		damaged[len(damaged)-100]++
		fixture.CheckError(t, fixture.RestoreBackup(ctx, client, damaged, nil), fencetx.ErrBackupDamaged)
		fixture.CheckError(t, fixture.RestoreBackup(ctx, client, backup[:len(backup)-1], nil), fencetx.ErrBackupDamaged)
		fixture.PutRecords(ctx, t, client, fixture.GenerateRecords("site-04")[:1])
		fixture.CheckError(t, fixture.RestoreBackup(ctx, client, backup, nil), fencetx.ErrTargetNotEmpty)
		fourSites := fixture.WriteBackup(ctx, t, client)
		if summary, err := fencetx.CheckBackup(ctx, bytes.NewReader(fourSites), nil); err != nil || summary.RecordCount != 1 {
			t.Errorf("the target has %d records, with error %v, expected 1", summary.RecordCount, err)
		}
		if err := fixture.RestoreBackup(ctx, source.GetClient(0), fourSites, nil); err == nil || !strings.Contains(err.Error(), `site "site-04"`) {
			t.Errorf("error is %v, expected the name of the missing site", err)
		}
	})

	virtualtest.RunStep(t, "repeat after an interruption, with other shard counts", func(t *testing.T) {
		ctx, target := fixture.StartCluster(t, fencetxtest.Options{NodesPerSite: 2, FixedPlacement: true})
		client := target.Dial()
		interruptedContext, interrupt := context.WithCancel(ctx)
		defer interrupt()
		if fixture.RestoreBackup(interruptedContext, client, backup, func(phase string, recordCount, totalCount int64) {
			if phase == "writing" && recordCount > totalCount/2 {
				interrupt()
			}
		}) == nil {
			t.Fatal("the interrupted restore succeeded")
		}
		_, err := client.WriteBackup(ctx, io.Discard, nil)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
		target.RestartNode(0)
		for index := range 6 {
			checkRefusedDuringRestore(ctx, t, target.GetClient(index))
		}
		checkGRPCRefusedDuringRestore(ctx, t, target.GetURL(0), target.GetGRPCURL(0))
		fixture.CheckError(t, fixture.RestoreBackup(ctx, client, otherBackup, nil), fencetx.ErrTargetNotEmpty)
		fixture.RequireNoError(t, fixture.RestoreBackup(ctx, client, backup, nil))
		for site, records := range model {
			fixture.CheckRecords(t, records)(fixture.CollectRecords(client.Scan(ctx, fencetx.Key{Site: site})))
		}
		if sum, err := fixture.IncrementProcedure.Run(ctx, client, input, fencetx.WithIdempotencyKey("key")); err != nil || sum != input.Delta {
			t.Errorf("the repeat of a restored idempotency key returned %d, %v, expected %d", sum, err, input.Delta)
		}
		_, err = fixture.ClosureProcedure.Run(ctx, client, sellID, fencetx.WithIdempotencyKey("failed key"))
		fixture.CheckError(t, err, fixture.ErrSoldOut)
		fixture.CheckError(t, fixture.RestoreBackup(ctx, client, backup, nil), fencetx.ErrTargetNotEmpty)
		if summary, err := client.WriteBackup(ctx, io.Discard, nil); err != nil || summary.RecordCount != 303 {
			t.Errorf("a backup of the restored cluster has %d records, with error %v, expected 303", summary.RecordCount, err)
		}
	})

	virtualtest.RunStep(t, "a leader changes during the comparison", func(t *testing.T) {
		ctx, target := fixture.StartCluster(t, fencetxtest.Options{FixedPlacement: true})
		restartNodes := sync.OnceFunc(func() {
			for index := range 3 {
				target.RestartNode(index)
				target.WaitReady()
			}
		})
		fixture.RequireNoError(t, fixture.RestoreBackup(ctx, target.Dial(), backup, func(phase string, _, _ int64) {
			if phase == "comparing" {
				restartNodes()
			}
		}))
	})

	virtualtest.RunStep(t, "a second restore finishes first", func(t *testing.T) {
		ctx, target := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
		client := target.Dial()
		// The second restore runs once the first has written its records, and before it compares them.
		input := &rereadNotifier{Reader: bytes.NewReader(backup), onSecondEnd: func() {
			fixture.RequireNoError(t, fixture.RestoreBackup(ctx, client, backup, nil))
			fixture.PutRecords(ctx, t, client, fixture.GenerateRecords("site-03")[:1])
		}}
		if _, err := client.Restore(ctx, input, nil); err == nil || !strings.Contains(err.Error(), "has finished") {
			t.Errorf("error is %v, expected a report of the finished restore", err)
		}
	})

	virtualtest.RunStep(t, "transaction from before the restore", func(t *testing.T) {
		ctx, target := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
		tx, err := target.GetClient(0).Begin(ctx)
		fixture.RequireNoError(t, err)
		fixture.RequireNoError(t, tx.Put(ctx, fencetx.Key{Site: "site-03", Name: "early"}, []byte("value")))
		fixture.RequireNoError(t, fixture.RestoreBackup(ctx, target.Dial(), backup, func(phase string, recordCount, totalCount int64) {
			if phase == "writing" && recordCount == totalCount {
				_, err := tx.Commit(ctx)
				fixture.CheckError(t, err, errRestoreUnfinished)
			}
		}))
	})
}

func TestFailoverDuringBackup(t *testing.T) { virtualtest.Run(t, testFailoverDuringBackup) }

func testFailoverDuringBackup(t *testing.T) {
	// Node 1 must lead the shard of site-02 when the backup pins it.
	ctx, source := fixture.StartCluster(t, fencetxtest.Options{})
	fixture.PutRecords(ctx, t, source.GetClient(0), fixture.GenerateRecords("site-02"))
	// The header follows the pin and precedes every page.
	output := &hookedWriter{onFirstWrite: func() { source.StopNode(1) }}
	_, err := source.GetClient(0).WriteBackup(ctx, output, nil)
	fixture.CheckError(t, err, fencetx.ErrSnapshotLost)
	_, err = fencetx.CheckBackup(ctx, &output.Buffer, nil)
	fixture.CheckError(t, err, fencetx.ErrBackupDamaged)
}

type hookedWriter struct {
	bytes.Buffer
	onFirstWrite func()
}

func (w *hookedWriter) Write(data []byte) (int, error) {
	if w.Len() == 0 {
		w.onFirstWrite()
	}
	return w.Buffer.Write(data)
}
