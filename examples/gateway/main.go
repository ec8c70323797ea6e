// Command gateway hands a train over from one tile to its neighbour. Its defaults suit examples/topology.json.
//
// Each tile has a gateway that talks only to its own tile. The key TRAIN of the exclusive field "holder" says who controls the
// train. Every change of it has a precondition, so the two never control the train at once. A position is a reading, which
// replaces only its own tile's, so a former holder's late report cannot overwrite the next holder's.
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
	response, err := g.store.ReadTile(ctx, &sheafv1.ReadTileRequest{
		Tile: g.tile, Keys: []*sheafv1.CellKey{{Strip: g.strip, Field: "holder", Key: g.train}},
	})
	if err != nil {
		return err
	}
	current := response.Cells[0]
	if current.Value != nil {
		return fmt.Errorf("%s is already %s; delete its holder to start again", g.train, current.Value.GetText())
	}
	grant, err := g.takeControl(ctx, current)
	if err != nil {
		return err
	}
	for position := int64(0); position <= handoverPosition; position += stepDistance {
		if err := g.reportPosition(ctx, position); err != nil {
			return err
		}
	}
	if err := g.changeControl(ctx, "offered to "+g.targetTile, grant); err != nil {
		return err
	}
	fmt.Printf("%s offered %s at position %d\n", g.tile, g.train, handoverPosition)
	if _, err := g.waitForControl(ctx, "controlled by "+g.targetTile); err != nil {
		return err
	}
	// Each tile has its own reading of the position, and a delete withdraws only this one.
	if _, err := g.store.Write(ctx, g.tile, client.Delete(g.strip, "position", g.train)); err != nil {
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
	reading := cells["position"]
	if reading.GetValue() == nil || reading.Expired {
		return fmt.Errorf("%s has no fresh position", g.train)
	}
	if _, err := g.takeControl(ctx, cells["holder"]); err != nil {
		return err
	}
	// The store has converted the position to this tile's coordinates, which run the other way.
	position := reading.Value.GetInteger()
	fmt.Printf("%s accepted %s at position %d\n", g.tile, g.train, position)
	return g.reportPosition(ctx, position-stepDistance)
}

// changeControl fails unless the holder is still as in current.
func (g gateway) changeControl(ctx context.Context, control string, current *sheafv1.Cell) error {
	_, err := g.store.Write(ctx, g.tile, client.Claim(g.strip, "holder", g.train, client.Text(control), current))
	return err
}

// takeControl returns the holder once both tiles know it. Its version is the fencing token.
func (g gateway) takeControl(ctx context.Context, current *sheafv1.Cell) (*sheafv1.Cell, error) {
	if err := g.changeControl(ctx, "controlled by "+g.tile, current); err != nil {
		return nil, err
	}
	cells, err := g.waitForControl(ctx, "controlled by "+g.tile)
	return cells["holder"], err
}

// reportPosition is refused if the tile has a later observation.
func (g gateway) reportPosition(ctx context.Context, position int64) error {
	write := client.Put(g.strip, "position", g.train, client.Integer(position))
	write.ObservedAtMs = uint64(time.Now().UnixMilli()) // A real gateway takes the time from its sensor.
	_, err := g.store.Write(ctx, g.tile, write)
	return err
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
		if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && cells["holder"].GetValue().GetText() == expected {
			return errReached
		}
		return nil
	})
	if errors.Is(err, errReached) {
		return cells, nil
	}
	return nil, fmt.Errorf("tile %s: wait until %s is %s: %w", g.tile, g.train, expected, err)
}
