package main

// localExchangeMutations break the agreement of two tiles on one node.
var localExchangeMutations = []mutation{
	{
		"local-exchange-ignores-lease", "Two tiles of one node agree without their leases", agreementDirectory + "local_exchange.go",
		"return e.tile.isLeased() && ", "return ",
		"TestWatchWithinOneNodeIsUnsettledOnceItsLeasesHaveEnded",
	},
	{
		"local-exchange-ignores-seal", "A tile shows a cell from its own node on a sealed strip", agreementDirectory + "local_exchange.go",
		"len(local.updates) > 0 && !other.tile.owner.LearnAtOnce(other, local.updates)", "false",
		"TestCellWithinOneNodeIsNotShownBeforeItsStripIsOpen",
	},
}
