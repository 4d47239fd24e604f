package fencetx_test

import (
	"context"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx"
)

var transfers = fencetx.NewTopic[Transfer]("bank.transfers")

func ExampleTopic_Emit() {
	registry := newBankRegistry()
	transfers.Register(registry, fencetx.TopicAccess{CanRead: true})
	pay := fencetx.NewProcedure[Transfer, struct{}]("bank.pay")
	pay.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input Transfer) (struct{}, error) {
		if _, err := transfer.Call(ctx, tx, fencetx.Key{}, input); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, transfers.Emit(ctx, tx, input.From.String(), input)
	})
}

func printTransfers(ctx context.Context, client *fencetx.Client) error {
	request := fencetx.FeedRequest{Wait: 30 * time.Second}
	for {
		page, err := client.ReadFeed(ctx, request, transfers.GetName())
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			for _, event := range change.Events {
				fmt.Println(transfers.Decode(event))
			}
		}
		request.Cursor = page.Cursor
	}
}

func ExampleClient_ReadFeed() {
	ctx := context.Background()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{"http://127.0.0.1:7400"}})
	if err == nil {
		err = printTransfers(ctx, client)
	}
	fmt.Println(err)
}
