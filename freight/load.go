package freight

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
)

const (
	// loadBatchSize keeps one transaction's work at a shard to a few milliseconds.
	loadBatchSize = 1000
	// loadConcurrency is enough transactions to hide the wide-area round trips.
	loadConcurrency = 64
)

// Load creates the records of items that are absent and returns their number. It never changes an
// existing record, so repeat it after an error. If an item is invalid or has an unknown site, it creates
// nothing. onProgress, unless nil, receives the size of each finished batch, one call at a time.
func (c *Client) Load(ctx context.Context, items []Item, onProgress func(itemCount int)) (createdCount int, err error) {
	batches, err := c.splitIntoBatches(items)
	if err != nil {
		return 0, err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for _, indexes := range batches {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return newError(&fencetx.Error{Code: fencetx.CodeCanceled}, "load stopped: %v", err)
			}
			request := inventoryRequest{items: make([]Item, len(indexes))}
			for position, index := range indexes {
				request.items[position] = items[index]
			}
			ids := idSet{inventory: request}
			if err := c.resolveIDs(ctx, &ids); err != nil {
				return err
			}
			count, err := loadProcedure.Run(ctx, c.cluster, ids.inventory, fencetx.WithIdempotent())
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			createdCount += int(count)
			if onProgress != nil {
				onProgress(len(indexes))
			}
			return nil
		})
	}
	err = group.Wait()
	return createdCount, err
}

// splitIntoBatches validates items and returns batches of their indexes. Each batch has one site, and
// consecutive batches have different sites, so that all shards work at once whatever the order of items.
func (c *Client) splitIntoBatches(items []Item) ([][]int, error) {
	if err := validateItems("items", items, 0); err != nil {
		return nil, err
	}
	sites := c.cluster.GetSites()
	siteIndexes := make(map[string]int, len(sites))
	for index, site := range sites {
		siteIndexes[site] = index
	}
	pending := make([][]int, len(sites))
	for index, item := range items {
		if err := validateName("id", NormalizeID(item.ID)); err != nil {
			return nil, fmt.Errorf("items[%d].%w", index, err)
		}
		siteIndex, exists := siteIndexes[item.Site]
		if !exists {
			key := fencetx.Key{Site: item.Site}
			if _, err := c.cluster.Locate(key); item.Site == "" || isUnknownSite(err) {
				return nil, newUnknownRecordError(fmt.Sprintf("items[%d]", index), "id", key, outcomeUnknownSite)
			} else if err != nil {
				return nil, err
			}
			// The client has learned of the site since GetSites.
			return c.splitIntoBatches(items)
		}
		pending[siteIndex] = append(pending[siteIndex], index)
	}
	var batches [][]int
	for {
		pending = slices.DeleteFunc(pending, func(indexes []int) bool { return len(indexes) == 0 })
		if len(pending) == 0 {
			return batches, nil
		}
		for site, indexes := range pending {
			size := min(len(indexes), loadBatchSize)
			batches, pending[site] = append(batches, indexes[:size]), indexes[size:]
		}
	}
}
