package dev.candor.server.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.candor.core.node.Address;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds a tree of settings to records: names, scalar syntax and defaults. */
final class ConfigMapper {
  private static final Set<Class<?>> SCALAR_RECORDS =
      Set.of(ByteSize.class, Address.class, ClusterId.class);
  private static final PropertyNamingStrategies.SnakeCaseStrategy NAMING =
      new PropertyNamingStrategies.SnakeCaseStrategy();

  static final ObjectMapper YAML =
      YAMLMapper.builder()
          .propertyNamingStrategy(NAMING)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(
              DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .addModule(createScalarModule())
          .build();

  private ConfigMapper() {}

  /**
   * Returns a copy of {@code node} with the defaults of {@code type} filled in.
   *
   * @throws ConfigException if a setting is unknown, or required and missing
   */
  static JsonNode applyDefaults(JsonNode node, Type type, String setting) throws IOException {
    ConfigException.require(!node.isNull(), setting, "has no value");
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      ArrayNode result = YAML.createArrayNode();
      for (JsonNode element : toElements(node)) {
        result.add(
            applyDefaults(
                element, generic.getActualTypeArguments()[0], setting + "[" + result.size() + "]"));
      }
      return result;
    }
    if (!(type instanceof Class<?> section) || !isSection(section) || !node.isObject()) {
      return node;
    }
    Map<String, RecordComponent> components = getComponents(section);
    node.fieldNames()
        .forEachRemaining(
            name ->
                ConfigException.require(
                    components.containsKey(name),
                    joinNames(setting, name),
                    "unknown setting; expected one of " + String.join(", ", components.keySet())));
    ObjectNode result = YAML.createObjectNode();
    for (var entry : components.entrySet()) {
      String child = joinNames(setting, entry.getKey());
      ConfigException.require(
          !entry.getValue().isAnnotationPresent(NonEmpty.class)
              || !isEmpty(node.path(entry.getKey())),
          child,
          "is empty, and so would restrict nothing; give it a value, or remove it");
      JsonNode value =
          node.hasNonNull(entry.getKey())
              ? node.get(entry.getKey())
              : getDefault(entry.getValue(), child);
      if (value != null) {
        result.set(entry.getKey(), applyDefaults(value, entry.getValue().getGenericType(), child));
      }
    }
    return result;
  }

  /** Returns the dotted names of all settings under {@code section}. A list is one setting. */
  static List<String> listSettings(Class<?> section, String prefix) {
    List<String> names = new ArrayList<>();
    getComponents(section)
        .forEach(
            (name, component) ->
                names.addAll(
                    isSection(component.getType())
                        ? listSettings(component.getType(), joinNames(prefix, name))
                        : List.of(joinNames(prefix, name))));
    return names;
  }

  static String joinNames(String parent, String child) {
    return parent.isEmpty() || child.isEmpty() ? parent + child : parent + "." + child;
  }

  private static boolean isEmpty(JsonNode node) {
    return node.isNull() || !toElements(node).iterator().hasNext();
  }

  /** A string in place of a list is a comma-separated list; any other value is a list of one. */
  private static Iterable<? extends JsonNode> toElements(JsonNode node) {
    if (node.isTextual()) {
      return Arrays.stream(node.asText().split(","))
          .map(String::strip)
          .filter(text -> !text.isEmpty())
          .map(TextNode::valueOf)
          .toList();
    }
    return node.isArray() ? node : List.of(node);
  }

  private static @Nullable JsonNode getDefault(RecordComponent component, String setting)
      throws IOException {
    Default annotation = component.getAnnotation(Default.class);
    Class<?> type = component.getType();
    if (annotation != null) {
      return YAML.readTree(annotation.value());
    } else if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return null;
    } else if (type == List.class) {
      return YAML.createArrayNode();
    } else if (type == boolean.class) {
      return YAML.getNodeFactory().booleanNode(false);
    } else if (type == Map.class || isSection(type)) {
      return YAML.createObjectNode();
    }
    throw new ConfigException(setting, "is required");
  }

  static boolean isSection(Class<?> type) {
    return type.isRecord() && !SCALAR_RECORDS.contains(type);
  }

  static Map<String, RecordComponent> getComponents(Class<?> section) {
    Map<String, RecordComponent> components = new LinkedHashMap<>();
    for (RecordComponent component : section.getRecordComponents()) {
      components.put(NAMING.translate(component.getName()), component);
    }
    return components;
  }

  private static SimpleModule createScalarModule() {
    SimpleModule module = new SimpleModule();
    addScalar(module, Duration.class, Units::parseDuration);
    addScalar(module, ByteSize.class, Units::parseByteSize);
    addScalar(
        module, Address.class, text -> Ports.parseAddress(text, Ports.DEFAULT_EDGE_MESH_PORT));
    addScalar(module, ClusterId.class, ClusterId::new);
    addScalar(module, PathPattern.class, PathPattern::new);
    addScalar(module, Path.class, Path::of);
    addScalar(module, URI.class, Ports::parseHttpUrl);
    return module;
  }

  private static <T> void addScalar(
      SimpleModule module, Class<T> type, Function<String, T> parser) {
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser input, DeserializationContext context)
              throws IOException {
            ConfigException.require(
                input.currentToken().isScalarValue(),
                "",
                "expected a single value, not a list or a mapping");
            return parser.apply(input.getText());
          }
        });
  }
}
