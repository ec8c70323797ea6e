package topology

import (
	"errors"
	"math"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxExactInteger is the magnitude from which a float64 may have been rounded to another integer.
const maxExactInteger = 1 << 53

var errNotInteger = errors.New("the number is not an integer in the range of its property")

// acceptWholeNumbers lets an integer property be written as 15000.0 or 1.5e4, as JSON Schema does and as data frames export it.
var acceptWholeNumbers = json.WithUnmarshalers(json.JoinUnmarshalers(
	json.UnmarshalFromFunc(decodeInteger[int]), json.UnmarshalFromFunc(decodeInteger[int64]), json.UnmarshalFromFunc(decodeInteger[uint64]),
))

func decodeInteger[Integer int | int64 | uint64](decoder *jsontext.Decoder, target *Integer) error {
	literal, err := decoder.ReadValue()
	if err != nil || json.Unmarshal(literal, target) == nil {
		return err
	}
	number, err := strconv.ParseFloat(string(literal), 64)
	if err != nil || math.Abs(number) >= maxExactInteger {
		return errNotInteger
	}
	*target = Integer(int64(number))
	if float64(*target) != number {
		return errNotInteger
	}
	return nil
}
