package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
)

// wipeTwoNodes empties the disks of two members of a group, once every third member has all that they committed.
// The cluster cannot know that, so it needs a forced recovery, which must then lose no commit.
func (s *sequence) wipeTwoNodes(ctx context.Context) error {
	bed := s.Testbed
	groups, err := s.waitForPlacement(ctx)
	if err != nil {
		return err
	}
	names, order := groups[s.random.IntN(len(groups))].Replicas, s.random.Perm(2)
	first, second := bed.FindNode(names[order[0]]), bed.FindNode(names[order[1]])
	s.current.Description += names[order[0]] + "," + names[order[1]]
	if err := bed.KillNodes([]int{first}); err != nil {
		return err
	}
	// Without first, every further commit of its groups needs the third member.
	err = repeatUntilSuccess(ctx, func(ctx context.Context) error { return bed.CheckSurvivorsLevel(ctx, groups, first) })
	if err != nil {
		return err
	}
	if err := bed.KillNodes([]int{second}); err != nil {
		return err
	}
	err = errors.Join(os.RemoveAll(bed.GetProcess(first).DataDirectory), os.RemoveAll(bed.GetProcess(second).DataDirectory))
	if err := errors.Join(err, bed.RestartNodes([]int{first, second})); err != nil {
		return err
	}
	err = repeatUntilSuccess(ctx, func(ctx context.Context) error { return bed.RecoverCluster(ctx, first) })
	return errors.Join(err, waitReady(ctx, bed))
}

// writeBackup requires an intact backup under the load and the other sequence's faults.
func (s *sequence) writeBackup(ctx context.Context) error {
	index := s.drawNodes(1)[0]
	var content bytes.Buffer
	err := repeatUntilSuccess(ctx, func(ctx context.Context) error {
		client, err := s.Testbed.DialNode(ctx, index)
		if err != nil {
			return err
		}
		content.Reset()
		_, err = client.WriteBackup(ctx, &content, nil)
		return errors.Join(err, client.Close())
	})
	if err != nil {
		return err
	}
	summary, err := fencetx.CheckBackup(ctx, &content, nil)
	s.addDescription("records=%d", summary.RecordCount)
	return err
}

func repeatUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if !driver.SleepUntil(ctx, time.Now().Add(retryInterval)) {
			return fmt.Errorf("after %v: %w", recoveryTimeout, err)
		}
	}
}
