package main

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// durationUnit is factor times a unit of time.ParseDuration.
type durationUnit struct {
	factor float64
	symbol string
}

var (
	durationTermPattern = regexp.MustCompile(`([0-9.]+)\s*(\pL+)\s*`)
	durationUnitByName  = map[string]durationUnit{
		"sec": {1, "s"}, "second": {1, "s"},
		"min": {1, "m"}, "minute": {1, "m"},
		"hr": {1, "h"}, "hour": {1, "h"},
		"d": {24, "h"}, "day": {24, "h"},
		"w": {7 * 24, "h"}, "week": {7 * 24, "h"},
	}
)

// durationValue adds days, weeks, unit names and spaces to the syntax of a duration flag.
type durationValue struct{ pflag.Value }

func (d durationValue) Set(text string) error {
	if d.Value.Set(convertDuration(text)) != nil {
		return errInvalidDuration
	}
	return nil
}

var errInvalidDuration = errors.New("expected a duration such as 250ms, 90s, 10 min, 1h30m or 14d")

// convertDuration rewrites text for time.ParseDuration.
func convertDuration(text string) string {
	return durationTermPattern.ReplaceAllStringFunc(strings.TrimSpace(text), convertDurationTerm)
}

// convertDurationTerm rewrites a number and its unit for time.ParseDuration, which reports any error.
func convertDurationTerm(term string) string {
	match := durationTermPattern.FindStringSubmatch(term)
	number, err := strconv.ParseFloat(match[1], 64)
	unit, found := durationUnitByName[strings.TrimSuffix(match[2], "s")]
	if err != nil || !found {
		return match[1] + match[2]
	}
	return strconv.FormatFloat(number*unit.factor, 'f', -1, 64) + unit.symbol
}

// extendDurationFlags applies durationValue to command and its descendants.
func extendDurationFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = durationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits only this form of a custom value's zero default.
		}
	})
	for _, child := range command.Commands() {
		extendDurationFlags(child)
	}
}
