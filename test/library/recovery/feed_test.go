package recovery_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// The cursors are of generations 0 and 1, and the coordinator is added in generation 2.
func TestAddedCoordinatorInvalidatesCursor(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := startCluster(t, 5)
		client, texts := c.GetClient(c.commandIndex), []string{"first", "second", "third"}
		emitText := func(text string) {
			fixture.RequireNoError(t, client.RunTransaction(c.ctx, fixture.EmitTexts(text)))
		}
		var cursors []fencetx.Cursor
		for index, lost := range []string{"site-01-node-1", "site-01-node-1,site-02-node-1"} {
			emitText(texts[index])
			cursors = append(cursors, fixture.CheckTexts(c.ctx, t, client, fencetx.FeedRequest{}, texts[:index+1]...))
			c.StopNode(index)
			time.Sleep(time.Second)
			c.runCommand(0, "The cluster continues", "recover", "--apply", "--lost", lost)
			time.Sleep(5 * time.Second)
		}
		c.runCommand(0, "site-05/coordinator-2 serves", "topology", "add-coordinator", "site-05")
		emitText(texts[2])
		for index, cursor := range cursors {
			fixture.CheckTexts(c.ctx, t, client, fencetx.FeedRequest{Cursor: cursor}, texts[index+1:]...)
		}
	})
}
