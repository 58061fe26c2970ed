package dev.candor.checker;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * One record of a history. Events may be recorded in any order. Times are nanoseconds on one
 * timeline: Unix time for real processes, simulated time in the simulator.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Read.class, name = "read"),
  @JsonSubTypes.Type(value = Write.class, name = "write"),
  @JsonSubTypes.Type(value = Transaction.class, name = "transaction"),
  @JsonSubTypes.Type(value = Node.class, name = "node"),
  @JsonSubTypes.Type(value = Fault.class, name = "fault"),
  @JsonSubTypes.Type(value = Fill.class, name = "fill"),
  @JsonSubTypes.Type(value = Preload.class, name = "preload"),
  @JsonSubTypes.Type(value = Exclusion.class, name = "exclusion")
})
public sealed interface Event
    permits Read, Write, Transaction, Node, Fault, Fill, Preload, Exclusion {}
