package survey

// The tests run many timers under testing/synctest, which the race detector tolerates only as this package sets it up.
import _ "github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
