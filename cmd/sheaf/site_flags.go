package main

import (
	"time"

	"github.com/spf13/pflag"
)

const siteRoundTripsFlagName = "site-round-trips"

// registerSiteRoundTripsFlag declares the flag for localcluster.Options.SiteRoundTrips.
func registerSiteRoundTripsFlag(flags *pflag.FlagSet, roundTrips *[]time.Duration) {
	flags.DurationSliceVar(roundTrips, siteRoundTripsFlagName, nil,
		"local cluster: round-trip `times` between the nodes of two sites: one for all, or one for each pair, as in s0-s1,s0-s2,s1-s2")
}
