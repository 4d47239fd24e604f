package deployment_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// collectSiteErrors returns the error of each kind of request that names site.
func collectSiteErrors(ctx context.Context, client *fencetx.Client, site string) map[string]error {
	key, bookings := fencetx.Key{Site: site, Name: "visits"}, freight.NewClient(client)
	getError := func(_ any, err error) error { return err }
	results := map[string]error{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for name, sendRequest := range map[string]func() error{
		"Locate":    func() error { return getError(client.Locate(key)) },
		"procedure": func() error { return getError(getVisitCount.Run(ctx, client, site, fencetx.WithSnapshot())) },
		"Quote": func() error {
			return getError(bookings.Quote(ctx, freight.Query{Voyages: []freight.Record{{Site: site, ID: "V1"}}}))
		},
		"keyed run": func() error {
			return getError(recordVisitV1.Run(ctx, client, visit{ID: "1", Site: site}, fencetx.WithIdempotencyKey(rand.Text())))
		},
		"Hold": func() error {
			booking := newBooking(1)
			booking.ID, booking.Slots[0].Site = rand.Text(), site
			return getError(bookings.Hold(ctx, booking))
		},
		"Load": func() error {
			return getError(bookings.Load(ctx, []freight.Item{{Kind: freight.KindVoyage, Site: site, ID: "V1", Quantity: 1}}, nil))
		},
	} {
		requests.Go(func() {
			err := sendRequest()
			mutex.Lock()
			defer mutex.Unlock()
			results[name] = err
		})
	}
	requests.Wait()
	return results
}

func TestNodeThatMissedAnAddedSiteCallsItUnknown(t *testing.T) {
	t.Parallel()
	const site, staleIndex = "bremen", 3
	d := startDeployment(t, "enable-fault-injection = true", 1)
	client, err := fencetx.Dial(t.Context(), fencetx.ClientConfig{URLs: []string{d.getURL(staleIndex)}, DisableDiscovery: true,
		CAFile: d.getCAFile(), TokenFile: d.getTokenFile("application")})
	processtest.RequireNoError(t, err)
	defer func() { processtest.RequireNoError(t, client.Close()) }()
	processtest.WaitUntil(t, func() error {
		for name, err := range collectSiteErrors(processtest.NewWaitContext(t), client, site) {
			if !errors.Is(err, fencetx.ErrInvalidArgument) {
				return errors.Join(errors.New(name+" does not report the unknown site"), err)
			}
		}
		return nil
	})

	runAtStaleNode := func(expectedCode int, tokenName string, arguments ...string) string {
		return runCommand(t, expectedCode,
			append(arguments, "--url", d.getURL(staleIndex), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile(tokenName))...)
	}
	// This session keeps the topology of its start.
	session, err := d.dialNode(1, "application").Begin(processtest.NewWaitContext(t))
	processtest.RequireNoError(t, err)
	runAtStaleNode(0, "operator", "fault", "cut")
	d.addNode("add-site", "--site", site, "--replica-sites", sites[1]+","+sites[2])
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for name, err := range collectSiteErrors(ctx, client, site) {
		if err == nil || errors.Is(err, fencetx.ErrInvalidArgument) {
			t.Errorf("%s: error = %v, expected a refusal", name, err)
		}
	}
	if _, err := session.Locate(fencetx.Key{Site: site}); !errors.Is(err, fencetx.ErrUnavailable) {
		t.Errorf("session: error = %v, expected a refusal", err)
	}
	_, err = fencetx.Dial(processtest.NewWaitContext(t), fencetx.ClientConfig{URLs: []string{d.getURL(staleIndex)}, HomeSite: site,
		CAFile: d.getCAFile(), TokenFile: d.getTokenFile("application")})
	if !errors.Is(err, fencetx.ErrUnavailable) {
		t.Errorf("HomeSite: error = %v, expected a refusal", err)
	}
	path := filepath.Join(t.TempDir(), "inventory.csv")
	writeFile(t, path, "kind,site,id,quantity\nvoyage,bremen,V1,1\n")
	processtest.CheckContains(t, runAtStaleNode(cli.ExitUnreachable, "application", "load", path), "joined the cluster")
	processtest.CheckContains(t, runAtStaleNode(cli.ExitUnreachable, "operator", "locks", site, "visits"), "joined the cluster")
	for method, body := range map[string]string{"Get": `{"key":{"site":"bremen","name":"a"}}`, "Call": `{"at":{"site":"bremen"}}`} {
		checkResponse(t, http.StatusServiceUnavailable, d.newHTTPClient("application"), d.getURL(staleIndex)+"/fencetx.v1.TransactionService/"+method, body)
	}
	checkResponse(t, http.StatusServiceUnavailable, d.newHTTPClient("operator"),
		d.getURL(staleIndex)+"/fencetx.v1.TransactionService/ReadRange", `{"site":"bremen"}`)
	checkResponse(t, http.StatusServiceUnavailable, d.newHTTPClient("operator"),
		d.getURL(staleIndex)+"/fencetx.admin.v1.AdminService/InjectSiteFault", `{"site":"bremen","link":{}}`)

	application, operator, backupPath := d.dialNode(1, "application"), d.dialNode(1, "operator"), filepath.Join(t.TempDir(), "backup")
	processtest.WaitUntil(t, func() error {
		if _, err := freight.NewClient(application).Load(processtest.NewWaitContext(t),
			[]freight.Item{{Kind: freight.KindVoyage, Site: site, ID: "V1", Quantity: 1}}, nil); err != nil {
			return err
		}
		var backup strings.Builder
		_, err := operator.WriteBackup(processtest.NewWaitContext(t), &backup, nil)
		writeFile(t, backupPath, backup.String())
		return err
	})
	// The command learns of the site from another node, and so gets past the check of the backup's sites.
	processtest.CheckContains(t, runAtStaleNode(cli.ExitUsage, "operator", "restore", backupPath), "the cluster is not empty")
}
