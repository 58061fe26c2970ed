package dev.candor.core.origin;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.delta.Delta;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every epoch of one replica shares.
 *
 * @param routeCollections see {@link CollectionAgreement#findAgreedDefinitions}
 */
record ShardContext(
    int shard,
    Topology topology,
    Network network,
    IntFunction<Address> leaderAddresses,
    TickClock clock,
    Supplier<WriteIndexes> indexesFactory,
    Supplier<@Nullable List<CollectionDefinition>> routeCollections,
    ObjLongConsumer<Delta> sealListener) {}
