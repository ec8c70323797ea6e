package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyHistoryCommand)
}

func newTopologyHistoryCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "history",
		Short: "List who changed the cluster, when and how",
		Long: "List the latest 1,000 changes that operators have made since the cluster's creation or 'sheaf cluster finalize-upgrade',\n" +
			"oldest first. The controller's own moves and repairs are not listed. The time is the controller's, and the address is the one\n" +
			"from which the called node received the command, which may be a proxy's.",
		Args: cobra.NoArgs,
	}, nil, func(run *controlRun) (string, error) {
		response, err := run.store.GetHistory(run.ctx)
		if err != nil {
			return "", err
		}
		rows := [][]string{{"TIME", "GENERATION", "TOKEN", "ADDRESS", "ACTION", "DETAIL"}}
		for _, entry := range response.Entries {
			rows = append(rows, []string{entry.Time, fmt.Sprint(entry.Generation), cmp.Or(entry.Token, "-"), entry.Address, entry.Action, entry.Detail})
		}
		return "", printList(run, response.Entries, rows)
	})
}

// printList prints one line for each of messages with --json, and otherwise rows.
func printList[Message proto.Message](run *controlRun, messages []Message, rows [][]string) error {
	if !run.printsJSON {
		return printRows(run.output, rows)
	}
	for _, message := range messages {
		if err := printMessageJSON(run.output, message); err != nil {
			return err
		}
	}
	return nil
}
