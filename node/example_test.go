package node_test

import (
	"context"
	"log"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/node"
)

func ExampleStart() {
	member, err := node.Start(context.Background(), "node.toml", fencetx.Application{Registry: fencetx.NewRegistry()})
	if err != nil {
		log.Fatal(err)
	}
	if err := member.Wait(); err != nil {
		log.Fatal(err)
	}
}
