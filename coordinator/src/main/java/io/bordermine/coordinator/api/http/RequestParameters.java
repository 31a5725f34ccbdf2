package io.bordermine.coordinator.api.http;

import static io.bordermine.core.Validation.createError;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.RequestMemory;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Surrogates;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The validated fields of a JSON object, or parameters of a URL. A null field is absent. */
public final class RequestParameters {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int SMALL_BODY_BYTES = 4096;

  /** Parsing a decimal takes quadratic time. */
  private static final int MAX_SCALAR_LENGTH = 4096;

  private static final int MAX_QUOTED_LENGTH = 100;
  private static final Pattern WORD_START = Pattern.compile("_(.)");

  /** Far above the depth of any request, and below the depth at which Jackson cannot write one. */
  private static final int MAX_NESTING_DEPTH = 32;

  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final JsonNode fields;
  private final Set<String> knownNames = new LinkedHashSet<>();

  public RequestParameters(String description, JsonNode fields) {
    if (!fields.isObject()) {
      throw createTypeError(description, "a JSON object", fields);
    }
    this.fields = fields;
  }

  public static RequestParameters readBody(Context context) throws IOException {
    return readBody(context, MAX_BODY_BYTES);
  }

  /** Takes an absent body for an empty object. */
  public static RequestParameters readOptionalBody(Context context) throws IOException {
    return context.contentLength() <= 0 && context.header("Transfer-Encoding") == null
        ? new RequestParameters("the request body", JSON.createObjectNode())
        : readBody(context);
  }

  public static RequestParameters readBody(Context context, int maxBytes) throws IOException {
    if (!Requests.getQueryParameters(context).isEmpty()) {
      throw createError(context.path() + " takes its parameters in the JSON body, not in the URL");
    }
    byte[] body = readReservedBytes(context, maxBytes);
    try {
      return new RequestParameters("the request body", JSON.readTree(body));
    } catch (JacksonException e) {
      throw createError("the request body is not valid JSON: " + e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw createError("the request body has a number whose exponent is out of range");
    }
  }

  /** Reserves the memory for receiving the body, and then that of its parsed form. */
  private static byte[] readReservedBytes(Context context, int maxBytes) throws IOException {
    ClientConnection connection = ClientConnection.of(context);
    RequestMemory memory = RequestMemory.of(context);
    var body = new PushbackInputStream(context.bodyInputStream(), SMALL_BODY_BYTES);
    // A chunked body has no length, and is usually small.
    byte[] start = connection.readBytes(body, SMALL_BODY_BYTES);
    body.unread(start);
    long length = context.req().getContentLengthLong();
    long bufferBytes =
        start.length < SMALL_BODY_BYTES
            ? 0
            : 2 * (length < 0 ? maxBytes : Math.min(length, maxBytes));
    memory.addBytes(bufferBytes);
    byte[] bytes = connection.readBytes(body, maxBytes + 1);
    if (bytes.length > maxBytes) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED, "the request body exceeds the limit of " + maxBytes + " bytes");
    }
    long parsedBytes = RequestMemory.estimateParsedBytes(bytes);
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (parsedBytes > heapBytes / 2) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "parsing the request body takes about %d bytes; the limit is half of the coordinator's heap of %d bytes"
              .formatted(parsedBytes, heapBytes));
    }
    memory.addBytes(parsedBytes - bufferBytes);
    return bytes;
  }

  public static RequestParameters readUrl(Context context) {
    ObjectNode fields = JSON.createObjectNode();
    Requests.getQueryParameters(context)
        .forEach((name, values) ->
            fields.set(name, JSON.valueToTree(values.size() == 1 ? values.getFirst() : values)));
    return new RequestParameters("the URL", fields);
  }

  public JsonNode getFields() {
    return fields;
  }

  /** Fails if the request has a parameter that no getter has asked for. */
  public void rejectUnknownNames() {
    for (String name : fields.propertyNames()) {
      if (!knownNames.contains(name)) {
        throw createError(
            "unknown parameter '%s'; expected one of %s".formatted(truncateText(name), knownNames));
      }
    }
  }

  public Optional<JsonNode> findField(String name) {
    knownNames.add(Surrogates.checkPaired("a name", name));
    return Optional.ofNullable(fields.get(name)).filter(value -> !value.isNull());
  }

  /** Returns a string, or the text of a number or boolean. */
  public Optional<String> findText(String name) {
    return findField(name)
        .map(value -> {
          if (!value.isValueNode() || value.asString().length() > MAX_SCALAR_LENGTH) {
            throw createTypeError(
                name, "one value of at most " + MAX_SCALAR_LENGTH + " characters", value);
          }
          return Surrogates.checkPaired(name, value.asString());
        });
  }

  public Optional<Long> findLong(String name, long minimum, long maximum) {
    return findText(name)
        .map(text -> {
          try {
            long value = new BigDecimal(text).longValueExact();
            return Validation.checkRange(name, value, minimum, maximum);
          } catch (NumberFormatException | ArithmeticException e) {
            throw createTypeError(name, "a 64-bit integer", fields.get(name));
          }
        });
  }

  /** Values above the range of {@code int} are clamped, because they all mean "no limit". */
  public int getInt(String name, int minimum, int defaultValue) {
    return findLong(name, minimum, Long.MAX_VALUE)
        .map(value -> Math.clamp(value, minimum, Integer.MAX_VALUE))
        .orElse(defaultValue);
  }

  /** Returns a number such as {@code 0.6}, which may also be written {@code 60%}. */
  public Optional<BigDecimal> findDecimal(String name) {
    return findText(name)
        .map(text -> {
          try {
            return RuleQuery.parseMinimum(text);
          } catch (NumberFormatException e) {
            throw createTypeError(name, "a number or a percentage", fields.get(name));
          }
        });
  }

  /** Returns those of the fields {@code names} that are present. */
  ObjectNode copyFields(List<String> names) {
    ObjectNode copy = JSON.createObjectNode();
    names.stream().filter(fields::hasNonNull).forEach(name -> copy.set(name, fields.get(name)));
    return copy;
  }

  public boolean getBoolean(String name) {
    String text = findText(name).orElse("false");
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw createTypeError(name, "true or false", fields.get(name));
    }
    return Boolean.parseBoolean(text);
  }

  public <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    String text = findText(name).orElse(formatConstant(defaultValue));
    E[] constants = defaultValue.getDeclaringClass().getEnumConstants();
    for (E constant : constants) {
      if (formatConstant(constant).equalsIgnoreCase(text)) {
        return constant;
      }
    }
    List<String> choices = Arrays.stream(constants).map(RequestParameters::formatConstant).toList();
    throw createTypeError(name, "one of " + choices, fields.get(name));
  }

  private static String formatConstant(Enum<?> constant) {
    return WORD_START
        .matcher(constant.name().toLowerCase(Locale.ROOT))
        .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
  }

  /** Returns an array of strings, or a single string as a list; empty if absent. */
  public List<String> getStrings(String name) {
    return findField(name)
        .map(value -> toStrings(name, value.isString() ? JSON.createArrayNode().add(value) : value))
        .orElse(List.of());
  }

  public List<JsonNode> getRequiredArray(String name) {
    JsonNode array = findField(name).orElseThrow(() -> createError(name + " is required"));
    if (!array.isArray()) {
      throw createTypeError(name, "an array", array);
    }
    return array.valueStream().toList();
  }

  public static List<String> toStrings(String name, JsonNode array) {
    if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isString)) {
      throw createTypeError(name, "an array of strings", array);
    }
    return array
        .valueStream()
        .map(value -> Surrogates.checkPaired(name, value.asString()))
        .toList();
  }

  private static BordermineException createTypeError(String name, String type, JsonNode actual) {
    String text = actual.isMissingNode() ? "empty" : truncateText(actual.toString());
    return createError("%s must be %s, but is %s".formatted(name, type, text));
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
