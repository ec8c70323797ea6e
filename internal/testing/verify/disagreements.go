package verify

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	measuredField = "measured"
	biasedTile    = "t1"
	plantedBias   = 2500
	// pairedKeyCount lets the smallest cluster estimate its noise, which a verdict needs.
	pairedKeyCount           = 4
	disagreementPollInterval = 50 * time.Millisecond
)

// checkDisagreements ends a local run: it adds a field of readings, lets one tile misread them, and records whether
// GetDisagreements reports exactly that. The load must have stopped, since the history lacks these writes.
func (r *run) checkDisagreements(ctx context.Context, output *history.Writer) {
	stepContext, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	verdict := new(history.Verdict)
	if err := r.measurePlantedBias(stepContext); err != nil {
		verdict.Failure = err.Error()
	}
	if ctx.Err() == nil {
		output.AppendEvent(history.Event{Disagreements: verdict})
	}
}

func (r *run) measurePlantedBias(ctx context.Context) error {
	config := client.Config{RetryTimeout: r.options.HealTimeout}
	for _, node := range r.injector.cluster.Nodes() {
		config.Seeds = append(config.Seeds, node.ClientAddress())
	}
	store, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := addMeasuredField(ctx, store); err != nil {
		return fmt.Errorf("add field %q: %w", measuredField, err)
	}
	expectedMeans, err := writeBiasedReadings(ctx, store, r.header.Topology.Overlaps)
	if err != nil {
		return err
	}
	for {
		// The last difference says more than the deadline would.
		response, err := store.GetDisagreements(context.WithoutCancel(ctx), &sheafv1.GetDisagreementsRequest{Field: measuredField, IncludeAll: true})
		if err == nil {
			err = compareDisagreements(response, expectedMeans)
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(disagreementPollInterval):
		}
	}
}

// addMeasuredField gives the new field the maps of "position".
func addMeasuredField(ctx context.Context, store *client.Client) error {
	current, err := store.GetTopologyFile(ctx)
	if err != nil {
		return err
	}
	file, err := topology.Parse([]byte(topology.InsertBase(current.File, current.Generation)))
	if err != nil {
		return err
	}
	file.Generation++
	file.Fields = append(file.Fields, topology.FieldSpec{Name: measuredField, Type: model.TypeInteger, Supersedes: topology.SupersedesOwn})
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			if maps := strip.Maps["position"]; maps != nil {
				strip.Maps[measuredField] = maps
			}
		}
	}
	var text bytes.Buffer
	if err := file.WriteWithBase(&text); err != nil {
		return err
	}
	return store.ApplyTopology(ctx, text.Bytes(), client.ApplyOptions{}, nil)
}

// writeBiasedReadings returns the expected mean of each overlap, whose keys no other overlap of the same tiles carries.
func writeBiasedReadings(ctx context.Context, store *client.Client, overlaps []model.FileOverlap) (map[string]float64, error) {
	expectedMeans, writesByTile := map[string]float64{}, map[string][]*sheafv1.Write{}
	for _, overlap := range overlaps {
		strip := overlap.Strips[0]
		var values [2]int64
		for side, tile := range overlap.Tiles {
			restriction := strip.Maps["position"][side]
			reading := restriction.Invert().Apply(0, 0)
			if tile == biasedTile {
				reading += plantedBias
			}
			values[side] = restriction.Apply(reading, 0)
			for index := range pairedKeyCount {
				key := fmt.Sprint(overlap.Name, "-", index)
				writesByTile[tile] = append(writesByTile[tile], client.Put(strip.Name, measuredField, key, client.Integer(reading)))
			}
		}
		expectedMeans[overlap.Name] = float64(values[1] - values[0])
	}
	for tile, writes := range writesByTile {
		if _, err := store.Write(ctx, tile, writes...); err != nil {
			return nil, fmt.Errorf("write the readings of tile %q: %w", tile, err)
		}
	}
	return expectedMeans, nil
}

func compareDisagreements(response *sheafv1.GetDisagreementsResponse, expectedMeans map[string]float64) error {
	if len(response.Fields) != 1 || len(response.Fields[0].Overlaps) != len(expectedMeans) {
		return fmt.Errorf("the response is {%v}, expected %d overlaps", response, len(expectedMeans))
	}
	field := response.Fields[0]
	for _, overlap := range field.Overlaps {
		if overlap.PairCount != pairedKeyCount || overlap.Mean != expectedMeans[overlap.Overlap] {
			return fmt.Errorf("an overlap is {%v}, expected %d pairs with the mean %v", overlap, pairedKeyCount, expectedMeans[overlap.Overlap])
		}
	}
	isPlanted := func(tile *sheafv1.TileBias) bool {
		return tile.Tile == biasedTile && tile.Verdict == sheafv1.BiasVerdict_BIAS_VERDICT_BIASED && math.Abs(tile.Bias-plantedBias) < 1
	}
	if field.BiasedTileCount != 1 || field.UndecidedTileCount+field.UnexplainedOverlapCount != 0 || !slices.ContainsFunc(field.Tiles, isPlanted) {
		return fmt.Errorf("the result is {%v}, expected only a bias of %d at tile %q", field, plantedBias, biasedTile)
	}
	return nil
}
