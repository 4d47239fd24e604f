package telemetry

import (
	"io"
	"strings"
	"testing"
)

func TestBlockedOutputDropsAndCountsRecords(t *testing.T) {
	reader, output := io.Pipe()
	writer := NewLogWriter(output)
	record := strings.Repeat("x", 1023) + "\n"
	recordCount := 4 * maxBufferedLogBytes / len(record)
	for range recordCount {
		_, _ = io.WriteString(writer, record)
	}
	writer.Close()
	written, err := io.ReadAll(reader)
	droppedCount := int(writer.GetDroppedCount())
	if err != nil || droppedCount < recordCount/2 || string(written) != strings.Repeat(record, recordCount-droppedCount) {
		t.Errorf("read %d bytes with error %v; %d of %d records were dropped", len(written), err, droppedCount, recordCount)
	}
}
