package archivefile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func createSample(t *testing.T) (directory string, _ *Segment) {
	directory = t.TempDir()
	segment := NewSegment(directory, "some-rule")
	storagetest.RequireNoError(t, segment.WriteFiles([]Batch{sampleTokens[:1], sampleTokens[1:]}, []byte("1\n22\n")))
	return directory, segment
}

var sampleTokens = Batch{append([]byte("first"), ComputeTokenDigest([]byte("1"))...), append([]byte("second"), ComputeTokenDigest([]byte("22"))...)}

func TestManifestSkipsVerification(t *testing.T) {
	_, segment := createSample(t)
	manifest, err := os.ReadFile(segment.getPath(manifestExtension))
	storagetest.RequireNoError(t, err)
	for offset := range manifest {
		damaged := slices.Clone(manifest)
		damaged[offset]++
		storagetest.RequireNoError(t, os.WriteFile(segment.getPath(manifestExtension), damaged, fileMode))
		if err := segment.Finish(func([]Batch) ([]LineState, error) { return nil, errors.New("records were freed") }); !errors.Is(err, ErrDamaged) {
			t.Errorf("with damage at byte %d, Finish returned %v", offset, err)
		}
	}
}

func TestManifestOfVersion1Resumes(t *testing.T) {
	_, segment := createSample(t)
	manifest, err := proto.Marshal(&rpc.FreeFinishedRequest{Criteria: &rpc.RetentionCriteria{Rule: "some-rule"}, Tokens: sampleTokens})
	storagetest.RequireNoError(t, errors.Join(err, os.WriteFile(segment.getPath(manifestExtension), manifest, fileMode)))
	var tokens Batch
	storagetest.RequireNoError(t, segment.Finish(func(batches []Batch) ([]LineState, error) {
		tokens = slices.Concat(batches...)
		return nil, nil
	}))
	if !slices.EqualFunc(tokens, sampleTokens, slices.Equal) {
		t.Errorf("the tokens are %q, expected %q", tokens, sampleTokens)
	}
}

func TestArchiveSkipsVerification(t *testing.T) {
	for _, extension := range []string{dataExtension, manifestExtension} {
		directory, segment := createSample(t)
		content, err := os.ReadFile(segment.getPath(extension))
		content[len(content)-1]++
		storagetest.RequireNoError(t, errors.Join(err, os.WriteFile(segment.getPath(extension), content, fileMode)))
		err = segment.Finish(func([]Batch) ([]LineState, error) { return nil, errors.New("records were freed") })
		_, checkErr := CheckDirectory(t.Context(), directory)
		if !errors.Is(err, ErrDamaged) || errors.Is(checkErr, ErrDamaged) != (extension == dataExtension) {
			t.Errorf("with a damaged %s file, Finish returned %v and CheckDirectory %v", extension, err, checkErr)
		}
	}
}

func TestLostFileOfUnfinishedSegmentIsReported(t *testing.T) {
	directory, segment := createSample(t)
	errInterrupted := errors.New("the run ended after a commit")
	if err := segment.Finish(func([]Batch) ([]LineState, error) { return nil, errInterrupted }); !errors.Is(err, errInterrupted) {
		t.Fatalf("setup: Finish returned %v", err)
	}
	storagetest.RequireNoError(t, os.Remove(segment.getPath(dataExtension)))
	err := segment.Finish(func([]Batch) ([]LineState, error) { return nil, nil })
	if _, checkErr := CheckDirectory(t.Context(), directory); !errors.Is(err, ErrDamaged) || !errors.Is(checkErr, ErrDamaged) {
		t.Errorf("Finish returned %v and CheckDirectory %v", err, checkErr)
	}
}

func TestRunAddsFilesOfEarlierReleaseToIndex(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "some-rule_20270101T000000Z_ABCDEFGHIJKLMNOP_"+computeDigest([]byte("1\n"))+dataExtension)
	storagetest.RequireNoError(t, os.WriteFile(path, []byte("1\n"), fileMode))
	_, err := CheckDirectory(t.Context(), directory)
	storagetest.RequireNoError(t, err)
	lock, err := LockDirectory(directory)
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, errors.Join(lock.Close(), os.Remove(path)))
	if _, err := CheckDirectory(t.Context(), directory); !errors.Is(err, ErrDamaged) {
		t.Errorf("without the file, CheckDirectory returned %v", err)
	}
}

func TestFinishResumesAfterEachStep(t *testing.T) {
	states := []LineState{LineObsolete, LineConfirmed}
	for name, testCase := range map[string]struct {
		interrupt func(*Segment) error
		expected  Summary
	}{
		"after the manifest": {func(s *Segment) error {
			return os.Rename(s.getPath(dataExtension), s.getPath(dataExtension)+".1.partial")
		}, Summary{}},
		"after the data": {func(*Segment) error { return nil }, Summary{FileCount: 1, RecordCount: 1, ByteCount: 3}},
		"after the replacement": {func(s *Segment) error {
			return os.WriteFile(s.stem+"_"+computeDigest([]byte("22\n"))+dataExtension, []byte("22\n"), fileMode)
		}, Summary{FileCount: 1, RecordCount: 1, ByteCount: 3}},
		"after the removal": {func(s *Segment) error {
			return s.splitLines([][]byte{[]byte("1\n"), []byte("22\n")}, states)
		}, Summary{FileCount: 1, RecordCount: 1, ByteCount: 3}},
	} {
		directory, segment := createSample(t)
		storagetest.RequireNoError(t, testCase.interrupt(segment))
		lock, err := LockDirectory(directory)
		storagetest.RequireNoError(t, err)
		if _, err := LockDirectory(directory); err == nil {
			t.Errorf("%s: a second run has locked the directory", name)
		}
		unfinished, err := ListUnfinished(directory, "some-rule")
		storagetest.RequireNoError(t, err)
		storagetest.RequireNoError(t, unfinished[0].Finish(func([]Batch) ([]LineState, error) { return states, nil }))
		summary, err := CheckDirectory(t.Context(), directory)
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		if errors.Join(err, lock.Close()) != nil || summary != testCase.expected || len(paths) != summary.FileCount+1 {
			t.Errorf("%s: summary is %+v with error %v and files %q, expected %+v", name, summary, err, paths, testCase.expected)
		}
	}
}
