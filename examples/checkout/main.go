// Checkout sells freight at a price that the cluster computes, and takes the payment through an outside provider exactly
// once. It imports only public packages, so a copy of this directory builds in any module.
//
//	go run ./examples/checkout dev --sites 3
//	go run ./examples/checkout provider
//	go run ./examples/checkout worker
//	go run ./examples/checkout order order-1 site-02 V1 --slots 2 --card visa
//	go run ./examples/checkout show order-1
package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
)

const (
	commandTimeout         = 15 * time.Second
	defaultProviderAddress = "127.0.0.1:7390"
)

func main() {
	root := cli.NewCommand("checkout", newApplication(), cli.Options{Short: "Price, reserve, pay and confirm freight", Version: "1.0.0",
		Seed: func(ctx context.Context, _ *cobra.Command, cluster cli.DevCluster) error {
			return createSampleVoyages(ctx, cluster.Client, cluster.Sites)
		}})
	root.AddCommand(newOrderCommand(), newShowCommand(), newWorkerCommand(), newProviderCommand())
	os.Exit(cli.Execute(root))
}

// createSampleVoyages gives each site the voyage V1, with 100 slots at 2,500 each.
func createSampleVoyages(ctx context.Context, client *fencetx.Client, sites []string) error {
	for _, site := range sites {
		offer := Offer{Site: site, Voyage: "V1", SlotCount: 100, SlotPrice: 2500}
		if _, err := createOffer.Run(ctx, client, offer, fencetx.WithIdempotencyKey("sample/"+site)); err != nil {
			return err
		}
	}
	return nil
}

// attachAction makes command run action against the node at --url.
func attachAction(
	command *cobra.Command, timeout time.Duration, action func(ctx context.Context, client *fencetx.Client, arguments []string) error,
) *cobra.Command {
	remote := cli.AddRemoteFlags(command, timeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		client, err := remote.Dial(ctx)
		if err != nil {
			return err
		}
		return errors.Join(action(ctx, client, arguments), client.Close())
	}
	return command
}

func printOrder(command *cobra.Command, order Order, err error) error {
	if err != nil {
		return err
	}
	return cli.PrintResult(command, order,
		fmt.Sprintf("order %s costs %d; its booking is %s, and its payment %s", order.ID, order.Price, order.Status, order.Payment))
}

func newOrderCommand() *cobra.Command {
	command := &cobra.Command{Use: "order ID SITE VOYAGE", Short: "Reserve slots and start their payment", Args: cobra.ExactArgs(3)}
	var request OrderRequest
	command.Flags().Int64Var(&request.SlotCount, "slots", 1, "number of slots")
	command.Flags().StringVar(&request.Card, "card", "visa", "the provider's reference of a card; it declines \""+declinedCard+"\"")
	command.Flags().DurationVar(&request.PaymentTimeout, "payment-timeout", maxPaymentTimeout, "how long the slots wait for the payment")
	return attachAction(command, commandTimeout, func(ctx context.Context, client *fencetx.Client, arguments []string) error {
		request.ID, request.Site, request.Voyage = arguments[0], arguments[1], arguments[2]
		order, err := placeOrder.Run(ctx, client, request, fencetx.WithIdempotencyKey("order/"+request.ID))
		return printOrder(command, order, err)
	})
}

func newShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Show an order", Args: cobra.ExactArgs(1)}
	return attachAction(command, commandTimeout, func(ctx context.Context, client *fencetx.Client, arguments []string) error {
		order, err := getOrder.Run(ctx, client, arguments[0], fencetx.WithSnapshot())
		return printOrder(command, order, err)
	})
}

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{Use: "worker", Short: "Send the charges and refunds to the provider", Args: cobra.NoArgs}
	providerURL := command.Flags().String("provider-url", "http://"+defaultProviderAddress, "URL of the payment provider")
	return attachAction(command, 0, func(ctx context.Context, client *fencetx.Client, _ []string) error {
		return worker{client: client, httpClient: http.DefaultClient, providerURL: *providerURL}.runUntilCanceled(ctx)
	})
}

func newProviderCommand() *cobra.Command {
	command := &cobra.Command{Use: "provider", Short: "Run a mock of the payment provider", Args: cobra.NoArgs}
	address := command.Flags().String("listen", defaultProviderAddress, "`host:port` to listen at")
	command.RunE = func(command *cobra.Command, _ []string) error {
		server := &http.Server{Addr: *address, Handler: &mockProvider{output: command.OutOrStdout()}, ReadHeaderTimeout: commandTimeout}
		defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
		if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}
