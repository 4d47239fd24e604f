package freight

import (
	"cmp"
	"context"
	"strings"

	"github.com/galloway-freight/fencetx"
	"golang.org/x/text/unicode/norm"
)

// MaxListedVoyages is the highest VoyageQuery.Limit.
const MaxListedVoyages = 1000

// ListVoyagesProcedure is Client.ListVoyages for an application's own snapshot. Any other transaction keeps a shared lock
// on the voyages that it has listed, which delays their bookings.
var ListVoyagesProcedure = fencetx.NewProcedure[VoyageQuery, VoyagePage]("freight.v1.list_voyages")

// VoyageQuery selects a page of the voyages of Site whose IDs start with Prefix.
type VoyageQuery struct {
	Site   string `json:"site"`
	Prefix string `json:"prefix"`
	// Limit bounds the page, and 0 means fencetx.DefaultPageLimit. Cursor is that of the previous page.
	Limit  int    `json:"limit"`
	Cursor string `json:"cursor"`
}

// VoyagePage has voyages, with their free slots, in the byte order of their IDs.
type VoyagePage struct {
	Voyages []Item `json:"voyages"`
	// Cursor is empty after the last page. Any page may have fewer voyages than its limit, or none.
	Cursor    string            `json:"cursor"`
	Timestamp fencetx.Timestamp `json:"-"`
}

func (q *VoyageQuery) validateFields() error {
	return cmp.Or(validateName("site", q.Site), validateName("prefix", cmp.Or(q.Prefix, "absent")), validateLimit(q.Limit, MaxListedVoyages))
}

// ListVoyages returns one page, from a state that has every acknowledged commit. Like a quote, it ignores holds.
func (c *Client) ListVoyages(ctx context.Context, query VoyageQuery) (VoyagePage, error) {
	if err := query.validateFields(); err != nil {
		return VoyagePage{}, err
	}
	var info fencetx.RunInfo
	page, err := ListVoyagesProcedure.Run(ctx, c.cluster, query, newReadOptions(&info)...)
	page.Timestamp = info.Timestamp
	return page, err
}

func listVoyages(ctx context.Context, tx *fencetx.Tx, query VoyageQuery) (VoyagePage, error) {
	if err := query.validateFields(); err != nil {
		return VoyagePage{}, err
	}
	prefix := GetVoyageKey(query.Site, norm.NFC.String(query.Prefix))
	if _, err := tx.Locate(prefix); isUnknownSite(err) {
		return VoyagePage{}, newUnknownRecordError("request", "voyage", prefix, outcomeUnknownSite)
	}
	records, err := tx.ReadRange(ctx, fencetx.Range{Site: prefix.Site, Prefix: prefix.Name, Limit: query.Limit, Cursor: query.Cursor})
	page := VoyagePage{Voyages: make([]Item, len(records.Records)), Cursor: records.Cursor}
	for index, record := range records.Records {
		page.Voyages[index] = Item{Kind: KindVoyage, Site: query.Site, ID: strings.TrimPrefix(record.Key.Name, voyagePrefix), Quantity: record.Counter}
	}
	return page, err
}
