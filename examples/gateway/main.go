// Command gateway hands a train over from one tile to its neighbour. Its defaults suit examples/topology.json.
//
// Each tile has a gateway that talks only to its own tile. The key note/TRAIN of the shared strip says
// who controls the train. A gateway acts on it only when the overlap is agreed and the key has no
// conflict, and changes it only with a precondition, so the two never control the train at once.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

const (
	// stepDistance is how far the train moves between two position reports.
	stepDistance    = 500
	handoverTimeout = 30 * time.Second
)

func main() {
	address := flag.String("address", "127.0.0.1:8000", "client address of any node")
	var h handover
	flag.StringVar(&h.train, "train", "train-7", "name of the train")
	flag.StringVar(&h.sourceTile, "from", "west", "tile that offers the train")
	flag.StringVar(&h.targetTile, "to", "central", "tile that accepts the train")
	flag.StringVar(&h.overlap, "overlap", "west-central", "overlap between the two tiles")
	flag.StringVar(&h.strip, "strip", "west-tunnel", "strip of that overlap")
	flag.Parse()
	if err := run(*address, h); err != nil {
		log.Fatal(err)
	}
}

func run(address string, h handover) error {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	store, err := client.Connect(ctx, client.Config{Seeds: []string{address}, CredentialsDirectory: os.Getenv("SHEAF_CREDENTIALS")})
	if err != nil {
		return err
	}
	defer store.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return gateway{h, store, h.sourceTile}.offerTrain(ctx) })
	group.Go(func() error { return gateway{h, store, h.targetTile}.acceptTrain(ctx) })
	return group.Wait()
}

type handover struct{ train, sourceTile, targetTile, overlap, strip string }

type gateway struct {
	handover
	store *client.Client
	tile  string
}

func (g gateway) offerTrain(ctx context.Context) error {
	const handoverPosition = 2000
	for position := int64(0); position < handoverPosition; position += stepDistance {
		if _, err := g.store.Write(ctx, g.tile, g.newPositionWrite(position), g.newControlWrite("controlled by "+g.sourceTile)); err != nil {
			return err
		}
	}
	// One request is atomic, so the target never sees the offer with an earlier position.
	if _, err := g.store.Write(ctx, g.tile, g.newPositionWrite(handoverPosition), g.newControlWrite("offered to "+g.targetTile)); err != nil {
		return err
	}
	fmt.Printf("%s offered %s at position %d\n", g.tile, g.train, handoverPosition)
	if _, err := g.waitForControl(ctx, "controlled by "+g.targetTile); err != nil {
		return err
	}
	fmt.Printf("%s released %s\n", g.tile, g.train)
	return nil
}

func (g gateway) acceptTrain(ctx context.Context) error {
	cells, err := g.waitForControl(ctx, "offered to "+g.targetTile)
	if err != nil {
		return err
	}
	// The store has converted the position to this tile's coordinates, which run the other way.
	position := cells["position"].GetValue().GetInteger()
	acceptance := g.newControlWrite("controlled by " + g.targetTile)
	acceptance.Precondition = client.IfUnchanged(cells["note"])
	if _, err := g.store.Write(ctx, g.tile, acceptance, g.newPositionWrite(position-stepDistance)); err != nil {
		return err
	}
	fmt.Printf("%s accepted %s at position %d\n", g.tile, g.train, position)
	return nil
}

func (g gateway) newPositionWrite(position int64) *sheafv1.Write {
	return client.Put(g.strip, "position", g.train, client.Integer(position))
}

func (g gateway) newControlWrite(control string) *sheafv1.Write {
	return client.Put(g.strip, "note", g.train, client.Text(control))
}

// waitForControl returns the train's cells by field, once both tiles agree on the expected control.
func (g gateway) waitForControl(ctx context.Context, expected string) (map[string]*sheafv1.Cell, error) {
	cells := map[string]*sheafv1.Cell{}
	errReached := errors.New("the expected control is agreed")
	err := g.store.Watch(ctx, &sheafv1.WatchRequest{Tile: g.tile, Overlaps: []string{g.overlap}}, func(event *sheafv1.WatchEvent) error {
		if event.Snapshot {
			clear(cells)
		}
		for _, cell := range event.Cells {
			if cell.Strip != g.strip || cell.Key != g.train {
				continue
			}
			if cells[cell.Field] = cell; cell.Version == nil { // The key was deleted and has been purged.
				delete(cells, cell.Field)
			}
		}
		control := cells["note"]
		if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && control.GetValue().GetText() == expected && len(control.Conflicts) == 0 {
			return errReached
		}
		return nil
	})
	if errors.Is(err, errReached) {
		return cells, nil
	}
	return nil, fmt.Errorf("tile %s: wait until %s is %s: %w", g.tile, g.train, expected, err)
}
