package inventory_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/inventory"
)

func TestIDWithCRLF(t *testing.T) {
	item := freight.Item{Kind: freight.KindVoyage, Site: "site-01", ID: "V\r\n1", Quantity: 1}
	items := func(yield func(freight.Item, error) bool) { yield(item, nil) }
	if err := inventory.WriteCSV(io.Discard, items); err == nil || !strings.Contains(err.Error(), "JSON Lines") {
		t.Errorf("WriteCSV returned %v, expected an error that names JSON Lines", err)
	}
	var file bytes.Buffer
	if err := inventory.WriteJSONLines(&file, items); err != nil {
		t.Fatal(err)
	}
	if actual, err := inventory.Read(&file, []string{item.Site}); err != nil || !slices.Equal(actual, []freight.Item{item}) {
		t.Errorf("Read returned %+v with error %v, expected %+v", actual, err, item)
	}
}
