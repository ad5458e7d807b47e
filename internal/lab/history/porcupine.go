package history

import "github.com/anishathalye/porcupine"

// Porcupine copies a bitset of all operations at each step, and its search is exponential in the number
// of concurrent ones. A key that exceeds either limit is decided by searchFrontier instead. The limits
// count steps and not time, so that a simulator seed always takes the same path.
const (
	maxPorcupineOperations        = 1024
	maxPorcupineStepsPerOperation = 32
)

type verdict uint8

const (
	verdictUndecided verdict = iota
	verdictLinearizable
	verdictNotLinearizable
)

type porcupineState struct {
	keyState
	chainIndex int
}

type porcupineInput struct {
	timedOperation
	// chainIndex is -1 for an operation outside the chain.
	chainIndex int
	isOptional bool
}

func searchWithPorcupine(reduced *reducedHistory) verdict {
	operationCount := reduced.countOperations()
	if operationCount > maxPorcupineOperations {
		return verdictUndecided
	}
	inputs := make([]porcupineInput, 0, operationCount)
	for index, operation := range reduced.chain {
		inputs = append(inputs, porcupineInput{operation, index, false})
	}
	for _, operation := range reduced.unordered {
		inputs = append(inputs, porcupineInput{operation, -1, false})
	}
	for _, operation := range reduced.optional {
		inputs = append(inputs, porcupineInput{operation, -1, true})
	}
	operations := make([]porcupine.Operation, operationCount)
	for index := range inputs {
		input := &inputs[index]
		operations[index] = porcupine.Operation{Input: input, Call: int64(input.Call), Return: int64(input.deadline)}
	}
	remainingSteps := maxPorcupineStepsPerOperation * operationCount
	model := porcupine.Model{
		Init: func() any { return porcupineState{} },
		Step: func(state, input, _ any) (bool, any) {
			// Refusing every step unwinds the search.
			if remainingSteps--; remainingSteps < 0 {
				return false, nil
			}
			current, _ := state.(porcupineState)
			operation, _ := input.(*porcupineInput)
			return current.step(operation)
		},
	}
	switch isLinearizable := porcupine.CheckOperations(model, operations); {
	case isLinearizable:
		return verdictLinearizable
	case remainingSteps < 0:
		return verdictUndecided
	default:
		return verdictNotLinearizable
	}
}

// step never refuses an optional write. One that never takes effect is linearized after all other
// operations, or where its condition does not hold.
func (s porcupineState) step(input *porcupineInput) (bool, any) {
	if input.chainIndex >= 0 {
		if input.chainIndex != s.chainIndex {
			return false, nil
		}
		s.chainIndex++
	}
	var isPossible bool
	if s.keyState, isPossible = s.apply(input.timedOperation); !isPossible && !input.isOptional {
		return false, nil
	}
	return true, s
}
