package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

func init() {
	commandConstructors = append(commandConstructors, func() *cobra.Command {
		constructors := []func() *cobra.Command{newTokenCreateCommand, newTokenListCommand, newTokenRevokeCommand}
		return newCommandGroup("token", "Create, list and revoke the named tokens of a running cluster", constructors)
	})
}

func newTokenCreateCommand() *cobra.Command {
	token := new(sheafv1.Token)
	command := &cobra.Command{
		Use:   "create NAME --role read|write|admin [--tiles LIST] [--label KEY=VALUE]",
		Short: "Create a token, and print it",
		Long: "Create a token, and print it. The cluster keeps only its hash, so it cannot be printed again.\n" +
			"With --tiles or --label, it applies only to the listed tiles and to those that have one of the labels at the time of a call.",
		Example: "  sheaf token create gateway-7 --role write --tiles west,central > gateway-7/write.token",
		Args:    checkArgumentCount(1),
	}
	flags := command.Flags()
	flags.StringVar(&token.Role, "role", "", "read, write (which also reads) or admin (which also changes the cluster)")
	flags.StringSliceVar(&token.Tiles, "tiles", nil, "comma-separated `names` of the tiles to which the token applies")
	flags.StringArrayVar(&token.Labels, "label", nil, "also apply it to the tiles with this `KEY=VALUE`; repeat it for further labels")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	command.PreRunE = func(*cobra.Command, []string) error {
		// An empty variable in a script must not give a token for every tile.
		if flags.Changed("tiles") && len(token.Tiles) == 0 {
			return errors.New("--tiles is empty, expected at least one tile")
		}
		_, err := access.ParseRole(token.Role)
		return err
	}
	newControlCommand(command, nil, func(run *controlRun) (string, error) {
		token.Name = run.arguments[0]
		bearer, response, err := run.store.CreateToken(run.ctx, token)
		if err != nil {
			return "", err
		}
		printWarnings(run.errorOutput, response.Warnings)
		if detail := response.Progress.Detail; detail != "" {
			printWarnings(run.errorOutput, []string{"the token is " + detail + "; each accepts it once it reaches another node"})
		}
		run.printsJSON = false
		return bearer, nil
	})
	cobra.CheckErr(flags.MarkHidden("json"))
	return command
}

func newTokenListCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "list",
		Short: "List the named tokens",
		Long:  "List the named tokens. Those of the credentials directory, named read, write and admin, are not listed.",
		Args:  cobra.NoArgs,
	}, nil, func(run *controlRun) (string, error) {
		response, err := run.store.ListTokens(run.ctx)
		if err != nil {
			return "", err
		}
		rows := [][]string{{"NAME", "ROLE", "CREATED", "TILES"}}
		for _, token := range response.Tokens {
			scope := strings.Join(slices.Concat(token.Tiles, mapToStrings(token.Labels, func(label string) string { return "label " + label })), ", ")
			if scope == "" {
				scope = "(all)"
			}
			rows = append(rows, []string{token.Name, token.Role, token.CreatedAt, scope})
		}
		return "", printList(run, response.Tokens, rows)
	})
}

func newTokenRevokeCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "revoke NAME",
		Short: "Make every node refuse a named token, and end its streams",
		Args:  checkArgumentCount(1),
	}, nil, func(run *controlRun) (string, error) {
		response, err := run.store.RevokeToken(run.ctx, run.arguments[0])
		if err != nil {
			return "", err
		}
		if run.printsJSON {
			return "", printMessageJSON(run.output, response)
		}
		if detail := response.Progress.Detail; detail != "" {
			printWarnings(run.errorOutput, []string{"the revocation is " + detail + "; each accepts the token until it reaches another node"})
		}
		return fmt.Sprintf("token %q is revoked", run.arguments[0]), nil
	})
}
