"""The model of the file `kept`: that of history.py, and checkpoints that are pinned, or removed one by one."""
from content import CONFLICT, EXPIRED, INVALID, NOT_COMMITTED, OK
from history import REMOVALS, SAVES, Checkpoint, History, State
from record import Call

FILE = "kept"
BY_HAND = "by_hand"
KEEP_EVERY = "keep_every"
# In place of a pin, for a checkpoint that `rm --checkpoint` has removed. It stays in the list, since it must count as expired.
DROPPED = "dropped"
# `sheaf copy` commits with the first of these, and then changes that to the second.
PINS_OF_A_COPY = (KEEP_EVERY, BY_HAND)
PIN_AFTER = {"pin": BY_HAND, "unpin": None, "drop": DROPPED}


def pin_of_save(save: Call) -> str | None:
    every = save.event.get("keep_every")
    if save.event.get("is_copy"):
        return BY_HAND
    return KEEP_EVERY if every and save.number % every == 0 else None


def present(state: State) -> tuple[Checkpoint, ...]:
    return tuple(one for one in state.checkpoints if one.pin != DROPPED)


def is_held_back(state: State, number: int) -> bool:
    return any(one.pin == BY_HAND and one.number > number for one in state.checkpoints)


class PinnedHistory(History):
    changing_verbs = (*SAVES, *REMOVALS, *PIN_AFTER)

    def is_unseen(self, call: Call) -> bool:
        """The header says that a job's pin, unpin or going back may have been made although it has failed."""
        if call.verb in SAVES:
            return super().is_unseen(call)
        return call.status not in (OK, INVALID, NOT_COMMITTED, EXPIRED, CONFLICT)

    def is_look(self, call: Call) -> bool:
        if call.verb in (*REMOVALS, *PIN_AFTER):
            return call.status in (INVALID, NOT_COMMITTED, EXPIRED, CONFLICT)
        return call.status == OK if call.verb == "numbers" else super().is_look(call)

    def apply(self, state: State, call: Call, force: bool = False) -> State | None:
        numbers = [one.number for one in present(state)]
        if call.verb in SAVES:
            return self.save(state, call) if force or call.number > max(numbers, default=0) else None
        is_refused = call.number not in numbers or call.verb == "drop" and call.number == numbers[-1]
        if not force and (is_refused or call.verb == "back" and is_held_back(state, call.number)):
            return None
        if call.verb in REMOVALS:
            return super().apply(state, call, force)
        changed = [one._replace(pin=PIN_AFTER[call.verb]) if one.number == call.number else one for one in state.checkpoints]
        return State(tuple(changed), state.floor)

    def save(self, state: State, call: Call) -> State:
        """Every save of this file is whole. No checkpoint is forgotten, since one that is unpinned may be of any age."""
        older = [one for one in state.checkpoints if one.number < call.number]
        checkpoints = (*older, Checkpoint(call.number, self.version(None, call), pin_of_save(call)))
        counted = [one.number for one in checkpoints if not one.pin]
        return State(checkpoints, max(state.floor, counted[-self.keep]) if len(counted) > self.keep else state.floor)

    def halfway(self, state: State, call: Call) -> list[State]:
        if call.event.get("is_copy") and call.status != OK and (after := self.apply(state, call)):
            *older, copy = after.checkpoints
            return [State((*older, copy._replace(pin=KEEP_EVERY)), after.floor)]
        return [after for after in super().halfway(state, call) if after.checkpoints[-1].pin != DROPPED]

    def fits(self, state: State, call: Call) -> bool:
        if call.verb in ("ls", "numbers") and call.status == OK:
            return self.lists_rightly(state, call)
        if call.verb in SAVES:
            return super().fits(State(present(state), state.floor), call)
        if call.verb == "back" and call.status == CONFLICT:
            return is_held_back(state, call.number) or call.with_change
        if call.verb in (*REMOVALS, *PIN_AFTER) and call.status in (INVALID, CONFLICT):
            return call.verb == "drop" and [one.number for one in state.checkpoints[-1:]] == [call.number]
        pin = next((one.pin for one in state.checkpoints if one.number == call.number), None)
        if pin == DROPPED:
            return call.status == EXPIRED or call.status != OK and call.with_removal
        return super().fits(State(present(state), 0 if pin else state.floor), call)

    def lists_rightly(self, state: State, call: Call) -> bool:
        answer = next(one for one in call.answers.values() if one["status"] == OK)
        pins = {one.number: one.pin for one in present(state)}
        listed = set(answer["numbers"]) if call.verb == "numbers" else {number for number, _ in answer["listed"]}
        # A folder is listed one directory after another.
        if self.folder and call.with_change:
            return call.with_removal or {number for number, pin in pins.items() if pin} <= listed
        if not {number for number, pin in pins.items() if pin or number >= state.floor} <= listed <= set(pins):
            return False
        if call.verb == "numbers":
            return True
        shown = dict(answer["pins"])
        for copy in self.overlapping(call, [one for one in self.changes if one.event.get("is_copy")]):
            if shown.get(copy.number) in PINS_OF_A_COPY and pins.get(copy.number) in PINS_OF_A_COPY:
                shown[copy.number] = pins[copy.number]
        return shown == {number: pin for number, pin in pins.items() if pin}
