package io.keyflow.api.codec;

import static io.keyflow.api.codec.CodecFixtures.roundTripJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.net.URL;
import java.net.URLClassLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

class JsonNamesTest {
  /** Declared like Gson's annotation. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target({ElementType.FIELD, ElementType.METHOD})
  @interface SerializedName {
    String value();
  }

  record WithProperty(@JsonProperty("statusCode") String statusCode) {}

  record WithAlias(@JsonAlias("code") String status) {}

  record WithSerializedName(@SerializedName("code") String status) {}

  record WithConflict(@JsonName("a") @JsonProperty("b") String status) {}

  record WithUnwrapped(@JsonUnwrapped CodecFixtures.Point point) {}

  record WithAnnotatedConstructor(String status) {
    @SuppressWarnings("UnusedMethod") // The codec would call it.
    WithAnnotatedConstructor(@JsonProperty("code") String status) {
      this.status = status;
    }
  }

  @JsonNaming(PropertyNamingStrategies.KebabCaseStrategy.class)
  record WithKebabCase(String statusCode) {}

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record WithAcronym(String lastUSPSFacility) {}

  enum WithConstantName {
    @JsonProperty("pre-transit")
    PRE_TRANSIT
  }

  enum WithValueMethod {
    PRE_TRANSIT;

    @JsonValue
    String getWireName() {
      return "pre-transit";
    }
  }

  interface Coded {
    @JsonProperty("code")
    String status();
  }

  interface Tracked extends Coded {}

  record WithInheritedProperty(String status) implements Tracked {}

  @JsonNaming(PropertyNamingStrategies.KebabCaseStrategy.class)
  interface KebabCase {}

  record WithInheritedStrategy(String statusCode) implements KebabCase {}

  sealed interface WithTypeName {
    @JsonTypeName("lost")
    record Lost() implements WithTypeName {}
  }

  @JsonSubTypes(@JsonSubTypes.Type(value = WithSubtypeName.Lost.class, name = "lost"))
  sealed interface WithSubtypeName {
    record Lost() implements WithSubtypeName {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  sealed interface WithDiscriminator {
    record Lost() implements WithDiscriminator {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = ConsistentUnion.Lost.class, name = "lost"))
  sealed interface ConsistentUnion {
    @JsonName("lost")
    @JsonTypeName("lost")
    record Lost(int days) implements ConsistentUnion {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  sealed interface WithDefaultDiscriminator {
    record Lost() implements WithDefaultDiscriminator {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonDiscriminator("@type")
  sealed interface ConsistentDefaultDiscriminator {
    record Lost() implements ConsistentDefaultDiscriminator {}
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.WRAPPER_OBJECT,
      property = "type")
  sealed interface WithWrapperObject {
    record Lost() implements WithWrapperObject {}
  }

  enum Status {
    @JsonName("pre-transit")
    @JsonProperty("pre-transit")
    PRE_TRANSIT
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Consistent(
      @JsonProperty(required = true) String parcelId,
      @JsonProperty("scan_id") long scanId,
      @JsonName("statusCode") @SerializedName("statusCode") Status status) {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        WithProperty.class,
        WithAlias.class,
        WithInheritedProperty.class,
        WithInheritedStrategy.class,
        WithTypeName.class,
        WithSubtypeName.class,
        WithSerializedName.class,
        WithConflict.class,
        WithUnwrapped.class,
        WithAnnotatedConstructor.class,
        WithKebabCase.class,
        WithAcronym.class,
        WithConstantName.class,
        WithValueMethod.class
      })
  void refusesANamingAnnotationThatItWouldIgnore(Class<?> type) {
    assertThatThrownBy(() -> Codecs.of(type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(type.getSimpleName(), "contradicts", "@JsonName");
  }

  @Test
  void acceptsOnlyADiscriminatorThatAgrees() {
    String json = "{\"type\":\"lost\",\"days\":1}";

    assertThat(roundTripJson(Codecs.of(ConsistentUnion.class), json)).isEqualTo(json);
    assertThatThrownBy(() -> Codecs.of(WithDiscriminator.class))
        .hasMessageContainingAll("contradicts", "@JsonDiscriminator");
  }

  @Test
  void checksTheDefaultDiscriminatorAndItsInclusion() {
    String json = "{\"%s\":\"Lost\"}".formatted(JsonTypeInfo.Id.NAME.getDefaultPropertyName());

    assertThat(roundTripJson(Codecs.of(ConsistentDefaultDiscriminator.class), json))
        .isEqualTo(json);
    assertThatThrownBy(() -> Codecs.of(WithDefaultDiscriminator.class))
        .hasMessageContainingAll("contradicts", "@JsonDiscriminator(\"@type\")");
    assertThatThrownBy(() -> Codecs.of(WithWrapperObject.class))
        .hasMessageContainingAll("contradicts", "include = PROPERTY");
  }

  @Test
  void acceptsAnnotationsThatAgreeWithTheNames() {
    String json = "{\"parcel_id\":\"a\",\"scan_id\":1,\"statusCode\":\"pre-transit\"}";

    assertThat(roundTripJson(Codecs.of(Consistent.class), json)).isEqualTo(json);
  }

  @Test
  void refusesANamingAnnotationWhoseLibraryIsMissing() throws Exception {
    URL testClasses = getClass().getProtectionDomain().getCodeSource().getLocation();
    try (var loader = new URLClassLoader(new URL[] {testClasses}, null)) {
      Class<?> type = loader.loadClass(WithProperty.class.getName());

      assertThatThrownBy(() -> Codecs.of(type))
          .hasMessageContaining("JsonProperty, which is not on the class path");
    }
  }
}
