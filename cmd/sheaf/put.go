package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func init() { commandConstructors = append(commandConstructors, newPutCommand) }

func newPutCommand() *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:   "put TILE STRIP FIELD KEY VALUE",
		Short: "Write one value and wait until it is durable on two machines",
		Long: "Write one value and wait until it is durable on two machines.\n\n" +
			"VALUE is in the tile's coordinates and is parsed by the field's type. Put -- before\n" +
			"text that starts with a hyphen.",
		Example: "  sheaf put west west-tunnel position train-7 2000\n" +
			"  sheaf put west west-tunnel position train-7 -150 --if-version 1767225600000000@west",
		Args: checkArgumentCount(5),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWrite(command, arguments, func(store *client.Client, write *sheafv1.Write) error {
				routing, err := store.GetTopologyOutline(command.Context())
				if err == nil {
					write.Value, err = parseFieldValue(routing, write.Field, arguments[4])
				}
				return err
			})
		},
	}
	flags.register(command)
	acceptNegativeNumbers(command)
	return command
}

func parseFieldValue(routing *sheafv1.GetTopologyResponse, field, text string) (*sheafv1.Value, error) {
	names := listFieldNames(routing)
	index := slices.Index(names, field)
	if index < 0 {
		return nil, fmt.Errorf("field is %q, expected one of %q", field, names)
	}
	switch routing.Fields[index].Type {
	case "integer":
		value, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("value is %q, expected a decimal integer of magnitude at most 2^53 for field %q", text, field)
		}
		return client.Integer(value), nil
	case "number":
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return nil, fmt.Errorf("value is %q, expected a finite number for field %q", text, field)
		}
		return client.Number(value), nil
	default:
		return client.Text(text), nil
	}
}

var negativeNumberPattern = regexp.MustCompile(`^-\.?[0-9]`)

// acceptNegativeNumbers makes command take -150 as an argument instead of as the flags -1, -5 and -0.
// It parses the flags itself, with such arguments masked by a NUL, which no real argument contains.
func acceptNegativeNumbers(command *cobra.Command) {
	const mask = "\x00"
	parseFlags := func(arguments []string) ([]string, error) {
		command.DisableFlagParsing = false
		err := command.ParseFlags(mapToStrings(arguments, func(argument string) string {
			return negativeNumberPattern.ReplaceAllString(argument, mask+"$0")
		}))
		return mapToStrings(command.Flags().Args(), func(argument string) string { return strings.TrimPrefix(argument, mask) }), err
	}
	checkArguments, run, complete := command.Args, command.RunE, command.ValidArgsFunction
	command.DisableFlagParsing = true
	command.Args = cobra.ArbitraryArgs
	command.RunE = func(command *cobra.Command, arguments []string) error {
		arguments, err := parseFlags(arguments)
		if err != nil {
			return err
		}
		if command.Flags().Changed("help") {
			return command.Help()
		}
		if err := command.ValidateFlagGroups(); err != nil {
			return err
		}
		if err := checkArguments(command, arguments); err != nil {
			return err
		}
		return run(command, arguments)
	}
	command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		arguments, err := parseFlags(arguments)
		if err != nil {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return complete(command, arguments, prefix)
	}
}
