package io.bordermine.node.configuration;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.bordermine.core.Validation;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/**
 * Stores records as JSON. Unknown and repeated fields are errors, and so are missing ones except
 * lists and {@link Nullable} components.
 */
public final class StrictJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_EMPTY))
          .annotationIntrospector(new RequiredComponents())
          .build();

  private StrictJson() {}

  public static <T> T readFile(Path file, Class<T> type) {
    try {
      return MAPPER.readValue(file.toFile(), type);
    } catch (JacksonIOException e) {
      throw Validation.createError("cannot read " + e.getOriginalMessage());
    } catch (JacksonException e) {
      String path =
          e.getPath().stream()
              .map(step ->
                  step.getIndex() < 0 ? "." + step.getPropertyName() : "[" + step.getIndex() + "]")
              .collect(Collectors.joining());
      throw Validation.createError(
          file + ": " + (path.isEmpty() ? "" : path.substring(1) + ": ") + describeProblem(e));
    }
  }

  public static void writeFile(Path file, Object value) throws IOException {
    FileDisk.replaceFile(file, formatValue(value));
  }

  /** Returns the content that {@link #writeFile} writes. */
  public static String formatValue(Object value) {
    return MAPPER.writeValueAsString(value) + "\n";
  }

  private static @Nullable String describeProblem(JacksonException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException unknown ->
          "unknown setting, expected one of " + unknown.getKnownPropertyIds();
      case InvalidNullException _ -> "missing setting";
      case ValueInstantiationException _ when failure.getCause() != null ->
          failure.getCause().getMessage();
      default -> failure.getOriginalMessage();
    };
  }

  private static final class RequiredComponents extends JacksonAnnotationIntrospector {
    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
      if (member instanceof AnnotatedParameter parameter
          && parameter.getMember() instanceof Constructor<?> constructor
          && !constructor.getAnnotatedParameterTypes()[parameter.getIndex()].isAnnotationPresent(
              Nullable.class)) {
        return JsonSetter.Value.construct(
            parameter.getRawType() == List.class ? Nulls.AS_EMPTY : Nulls.FAIL, Nulls.FAIL);
      }
      return super.findSetterInfo(config, member);
    }
  }
}
