package dev.candor.server.config;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Merges settings from YAML, environment variables and flags; a later source overrides an earlier
 * one. It records the source of each setting, so that an error names the line, variable or flag.
 */
public final class ConfigLoader {
  private final ObjectNode settings = ConfigMapper.YAML.createObjectNode();
  private final Map<String, String> sources = new HashMap<>();

  /** Returns the configuration that one YAML document describes. */
  public static NodeConfig parse(String yaml) {
    return new ConfigLoader().addYaml(yaml, "configuration").load();
  }

  public ConfigLoader addFile(Path file) throws IOException {
    ConfigException.require(
        !Files.isDirectory(file), file.toString(), "is a directory, not a YAML file");
    byte[] bytes = Files.readAllBytes(file);
    StrictText.findMalformedLine(bytes, StandardCharsets.UTF_8)
        .ifPresent(
            line -> {
              throw new ConfigException(
                  file + ":" + line, "is not UTF-8 text; save the file as UTF-8");
            });
    return addYaml(new String(bytes, StandardCharsets.UTF_8), file.toString());
  }

  public ConfigLoader addYaml(String yaml, String fileName) {
    JsonNode document = YamlReader.readDocument(yaml, "", line -> fileName + ":" + line, sources);
    ConfigException.require(
        document.isObject() || document.isNull(),
        fileName + ":1",
        "expected a mapping of settings, such as 'region: eu-west'");
    mergeTree(settings, document);
    return this;
  }

  /**
   * Reads each setting {@code a.b_c} from the variable {@code CANDOR_A_B_C}, unless it is empty.
   */
  public ConfigLoader addEnvironment(Map<String, String> environment) {
    for (String setting : ConfigMapper.listSettings(NodeConfig.class, "")) {
      String variable = "CANDOR_" + setting.replace('.', '_').toUpperCase(Locale.ROOT);
      String value = environment.getOrDefault(variable, "");
      if (!value.isEmpty()) {
        set(setting, value, variable);
      }
    }
    return this;
  }

  /**
   * Overrides one setting.
   *
   * @param setting its dotted name
   * @param value literal text, or YAML if it starts with a bracket or a brace
   * @param source the flag or variable that an error should name
   */
  public ConfigLoader set(String setting, String value, String source) {
    sources.keySet().removeIf(name -> name.startsWith(setting + "["));
    sources.put(setting, source);
    JsonNode tree =
        value.matches("(?s)\\[.*]|\\{.*}")
            ? YamlReader.readDocument(value, setting, _ -> source, sources)
            : TextNode.valueOf(value);
    for (String name : List.of(setting.split("\\.", -1)).reversed()) {
      tree = settings.objectNode().set(name, tree);
    }
    mergeTree(settings, tree);
    return this;
  }

  /**
   * Binds and validates the settings added so far.
   *
   * @throws ConfigException with the message {@code SOURCE: SETTING: PROBLEM}
   */
  public NodeConfig load() {
    return bindTree(settings, NodeConfig.class);
  }

  /** Binds only the {@code postgres} section, which does not need the cluster's addresses. */
  public <T> T loadPostgres(Class<T> rootType) {
    ConfigException.require(
        isSet("postgres.shards"), "postgres.shards", "is required; pass --config FILE");
    return bindTree(settings.deepCopy().retain("postgres", "routes"), rootType);
  }

  /** Binds only {@code routes}. Returns empty if they are absent or invalid themselves. */
  public Optional<List<RouteConfig>> findRoutes() {
    record Section(List<RouteConfig> routes) {}
    try {
      return isSet("routes")
          ? Optional.of(bindTree(settings.deepCopy().retain("routes"), Section.class).routes())
          : Optional.empty();
    } catch (ConfigException _) {
      return Optional.empty();
    }
  }

  private <T> T bindTree(JsonNode tree, Class<T> type) {
    try {
      return ConfigMapper.YAML.treeToValue(ConfigMapper.applyDefaults(tree, type, ""), type);
    } catch (ConfigException e) {
      throw addSource(e);
    } catch (JsonMappingException e) {
      throw addSource(describeBindingError(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether any source has given {@code setting} a value. */
  public boolean isSet(String setting) {
    JsonNode value = settings.at("/" + setting.replace('.', '/'));
    return !value.isMissingNode() && !value.isNull();
  }

  /** Prefixes {@code error} with the source of its setting, or of the nearest enclosing one. */
  public ConfigException addSource(ConfigException error) {
    String setting = error.getSetting();
    while (!setting.isEmpty() && !sources.containsKey(setting)) {
      setting =
          setting.substring(
              0, Math.max(0, Math.max(setting.lastIndexOf('.'), setting.lastIndexOf('['))));
    }
    return new ConfigException(
        sources.getOrDefault(setting, ""), Objects.requireNonNull(error.getMessage()));
  }

  private static void mergeTree(ObjectNode target, JsonNode overrides) {
    for (var entry : overrides.properties()) {
      if (entry.getValue().isObject() && target.get(entry.getKey()) instanceof ObjectNode section) {
        mergeTree(section, entry.getValue());
      } else {
        target.set(entry.getKey(), entry.getValue());
      }
    }
  }

  private ConfigException describeBindingError(JsonMappingException error) {
    String setting = "";
    JsonNode value = settings;
    for (var step : error.getPath()) {
      String name = step.getFieldName();
      setting =
          name != null
              ? ConfigMapper.joinNames(setting, name)
              : setting + "[" + step.getIndex() + "]";
      value =
          name != null ? value.path(name) : value.isArray() ? value.path(step.getIndex()) : value;
    }
    if (error.getCause() instanceof ConfigException cause) {
      return new ConfigException(
          ConfigMapper.joinNames(setting, cause.getSetting()), cause.getProblem());
    } else if (error.getCause() instanceof IllegalArgumentException cause) {
      return new ConfigException(setting, String.valueOf(cause.getMessage()));
    } else if (error instanceof MismatchedInputException mismatch
        && mismatch.getTargetType() != null) {
      return new ConfigException(
          setting,
          "expected "
              + describeType(mismatch.getTargetType())
              + ", but found "
              + describeValue(value));
    }
    return new ConfigException(setting, error.getOriginalMessage());
  }

  /** A URL can contain a password. */
  private static String describeValue(JsonNode value) {
    if (!value.toString().matches("(?is).*(://|password).*")) {
      return value.toString();
    }
    return value.isArray() ? "a list" : value.isObject() ? "a mapping" : "a URL";
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    }
    return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
      case "int", "integer", "long" -> "an integer";
      case "double" -> "a number";
      case "boolean" -> "true or false";
      case "string" -> "a single value";
      default -> "a mapping of settings";
    };
  }
}
