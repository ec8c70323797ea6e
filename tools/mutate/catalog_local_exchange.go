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
	{
		"local-exchange-ignores-confirmation", "A read does not wait for the confirmation of a neighbour on its node",
		agreementDirectory + "local_exchange.go", " && e.reads[count].state == readConfirmed", "",
		"",
	},
	{
		"local-exchange-ignores-gap", "Two tiles of one node agree on a view that lacks a prefix", agreementDirectory + "local_exchange.go",
		" && !e.hasStripWith((*order.Strip).LacksPrefix)", "",
		"",
	},
}
