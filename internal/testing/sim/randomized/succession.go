package randomized

import (
	"io"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/succession"
)

// successionSeedDivisor selects the seeds of package succession. It is prime, since other settings follow the seed's remainders too.
const successionSeedDivisor = 37

// runSuccession needs a checker of its own, because its operator gives up acknowledged writes.
func runSuccession(seed uint64, trace io.Writer) (Result, error) {
	counts, err := succession.Run(seed, trace)
	return Result{RefusedRetryCount: counts.RefusedRetryCount}, err
}
