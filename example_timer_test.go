package fencetx_test

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx"
)

func ExampleProcedure_Schedule() {
	registry := fencetx.NewRegistry()
	grantLease := fencetx.NewProcedure[fencetx.Key, fencetx.Timer]("lease.grant")
	endLease := fencetx.NewProcedure[fencetx.Key, struct{}]("lease.end")

	grantLease.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) (fencetx.Timer, error) {
		now, err := tx.GetClusterTime(ctx)
		if err != nil {
			return fencetx.Timer{}, err
		}
		key.Name = "lease/" + key.Name
		insertion, err := tx.Insert(ctx, key, nil)
		if err != nil {
			return fencetx.Timer{}, err
		} else if insertion.Exists {
			return fencetx.Timer{}, fencetx.NewError("leased", "the resource has a lease")
		}
		timer := fencetx.Timer{Name: key.String(), DueAt: now.Latest.Add(15 * time.Minute)}
		return timer, endLease.Schedule(ctx, tx, timer, key)
	})
	endLease.Register(registry, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) (struct{}, error) {
		return struct{}{}, tx.Delete(ctx, key)
	})
}
