package audit

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

const testFileBytes = 64 << 10

func runWithLog(t *testing.T, runCase func(t *testing.T, log *Log)) {
	synctest.Test(t, func(t *testing.T) {
		log := NewLog("node", &Files{Directory: t.TempDir(), MaxFileBytes: testFileBytes}, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithCancel(t.Context())
		var task sync.WaitGroup
		defer task.Wait()
		defer cancel()
		task.Go(func() { log.Run(ctx, func(context.Context, []*adminv1.AuditEntry) {}) })
		runCase(t, log)
	})
}

// countRequests returns the number of entries that request selects, and the sum of their counts.
func countRequests(t *testing.T, log *Log, request *adminv1.ReadAuditLogRequest) (entryCount int, requestCount uint64) {
	entries, err := log.files.Read(request, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		requestCount += entry.Count
	}
	return len(entries), requestCount
}

func TestCommandIsDurableBeforeItRuns(t *testing.T) {
	runWithLog(t, func(t *testing.T, log *Log) {
		_, path := log.files.getPaths(KindCommand)
		if err := os.WriteFile(path, []byte(`{"id": "cut short by a cra`), 0o600); err != nil {
			t.Fatal(err)
		}
		for expected := 1; expected <= 20; expected++ {
			log.Record(Event{Kind: KindCommand, Token: "operator", Action: "Recover", Detail: fmt.Sprint("\xff\n", expected)})
			if count, _ := countRequests(t, log, &adminv1.ReadAuditLogRequest{Token: "operator"}); count != expected {
				t.Fatalf("the file has %d entries, expected %d", count, expected)
			}
		}
		time.Sleep(time.Hour)
		log.Record(Event{Kind: KindCommand, Token: "operator", Action: "Recover"})
		if count, _ := countRequests(t, log, &adminv1.ReadAuditLogRequest{Since: durationpb.New(time.Minute)}); count != 1 {
			t.Errorf("the last minute has %d entries, expected 1", count)
		}
	})
}

func TestRefusalsAreCountedInFewEntries(t *testing.T) {
	runWithLog(t, func(t *testing.T, log *Log) {
		const expectedCount = 10_000
		for number := range expectedCount {
			log.Record(Event{Kind: KindRefusal, Token: "partner", Action: fmt.Sprint(number / 2)})
		}
		log.Flush()
		if entryCount, count := countRequests(t, log, &adminv1.ReadAuditLogRequest{}); count != expectedCount || entryCount > 2*(maxDistinctEvents+1) {
			t.Errorf("%d entries count %d refusals, expected %d in at most %d", entryCount, count, expectedCount, 2*(maxDistinctEvents+1))
		}
	})
}

func TestRefusalsDisplaceNoCommand(t *testing.T) {
	runWithLog(t, func(t *testing.T, log *Log) {
		log.Record(Event{Kind: KindCommand, Token: "operator", Action: "Recover"})
		for range 30 {
			for number := range maxDistinctEvents {
				log.Record(Event{Kind: KindRefusal, Token: "partner", Action: fmt.Sprint(number)})
			}
			time.Sleep(window)
		}
		log.Flush()
		if count, _ := countRequests(t, log, &adminv1.ReadAuditLogRequest{Token: "operator"}); count != 1 {
			t.Errorf("the log has %d commands, expected 1", count)
		}
		if content, err := log.files.readKind(KindRefusal); err != nil || len(content) > 2*testFileBytes+2 || len(content) < testFileBytes/2 {
			t.Errorf("the refusals have %d bytes with error %v, expected one or two files of %d", len(content), err, testFileBytes)
		}
	})
}
