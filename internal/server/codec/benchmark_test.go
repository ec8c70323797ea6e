package codec

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const benchmarkCellCount = 64

func runBenchmark(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := operation(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkDecodeWrites compares the whole decoder with the generated code, which neither resolves
// names nor validates.
func BenchmarkDecodeWrites(b *testing.B) {
	const write = `{"strip": "west-tunnel", "field": "position", "key": "train-000000000000000007", "value": {"integer": "2000"}}`
	local := loadCentral(b)
	data := encodeWriteRequest(b, `{"tile": "central", "writes": [`+strings.Repeat(write+",", benchmarkCellCount-1)+write+`]}`)
	runBenchmark(b, "direct", func() error { return DecodeWriteRequest(local, data, new(node.WriteRequest)) })
	runBenchmark(b, "generated", func() error { return proto.Unmarshal(data, new(sheafv1.WriteRequest)) })
}

// BenchmarkEncodeCells compares the whole encoder with the generated code, whose structs are already
// built, sorted and translated.
func BenchmarkEncodeCells(b *testing.B) {
	local := loadCentral(b)
	result := &node.OverlapResult{OverlapState: node.OverlapState{Overlap: local.TilesByName["central"].OverlapsByName["west-central"]}}
	for index := range benchmarkCellCount {
		result.Cells = append(result.Cells, newCell(local, "west-tunnel", "position", fmt.Sprint("train-", index), testWrite{"west", 1 << 50, cell.NewInteger(2000)}))
	}
	var buffer []byte
	runBenchmark(b, "direct", func() error {
		buffer = AppendReadOverlapResponse(buffer[:0], nil, result)
		return nil
	})
	data := AppendReadOverlapResponse(nil, nil, result)
	response := new(sheafv1.ReadOverlapResponse)
	if err := proto.Unmarshal(data, response); err != nil {
		b.Fatal(err)
	}
	runBenchmark(b, "generated", func() (err error) {
		buffer, err = proto.MarshalOptions{}.MarshalAppend(buffer[:0], response)
		return err
	})
}

// BenchmarkJSON compares each transcoder with the path through the generated structs.
func BenchmarkJSON(b *testing.B) {
	const content = `"strip": "west-tunnel", "field": "position", "key": "train-7", "value": {"integer": "2000"}`
	repeat := func(element string) string { return strings.Repeat(element+",", benchmarkCellCount-1) + element }
	request := []byte(`{"tile": "central", "writes": [` + repeat("{"+content+"}") + `]}`)
	runBenchmark(b, "request/direct", func() error { return JSON{}.Unmarshal(request, new(WriteRequest)) })
	runBenchmark(b, "request/generated", func() error {
		encodeWriteRequest(b, string(request))
		return nil
	})
	response := new(sheafv1.ReadTileResponse)
	if err := protojson.Unmarshal([]byte(`{"cells": [`+repeat(`{"version": {"timestamp": "1", "origin": "west"}, `+content+"}")+`]}`), response); err != nil {
		b.Fatal(err)
	}
	data := marshalResponse(b, response)
	runBenchmark(b, "response/direct", func() error {
		_, err := AppendJSON(nil, response, data)
		return err
	})
	runBenchmark(b, "response/generated", func() error {
		decodeError := proto.Unmarshal(data, response)
		_, err := protojson.Marshal(response)
		return errors.Join(decodeError, err)
	})
}
