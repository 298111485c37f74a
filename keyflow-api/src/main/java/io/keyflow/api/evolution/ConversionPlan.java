package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A converter whose structure is known, so that two in sequence {@linkplain #compose compose} into
 * one. A stored value therefore takes one pass, however many jobs have changed its type.
 */
sealed interface ConversionPlan extends ValueConverter {
  /** Returns the plan that equals {@code first} followed by {@code second}. */
  static ConversionPlan compose(ConversionPlan first, ConversionPlan second) {
    if (second instanceof Copy) {
      return first;
    }
    if (second instanceof ToOptional(ConversionPlan content)) {
      return new ToOptional(compose(first, content));
    }
    return switch (first) {
      case Copy _ -> second;
      case Missing _ -> first;
      case Constant constant -> constant.composeWith(second);
      case ToOptional optional ->
          new ToOptional(compose(optional.content(), ((Container) second).children().getFirst()));
      case Container container -> container.composeWith((Container) second);
      case Alternatives alternatives -> alternatives.composeWith((Alternatives) second);
      case Fields fields -> fields.composeWith((Fields) second);
      case FloatToDouble _ -> throw new IllegalArgumentException("A double has no wider type");
    };
  }

  /** Keeps the bytes of a value. */
  record Copy(Schema schema) implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      BinaryForms.copyValue(schema, input, output);
    }
  }

  /** Reads nothing, and writes the value of an added field. */
  @SuppressWarnings("ArrayRecordComponent")
  record Constant(byte[] bytes) implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      output.writeBytes(bytes);
    }

    Constant composeWith(ConversionPlan next) {
      var output = new ByteWriter();
      next.convert(new ByteReader(bytes), output);
      return new Constant(output.toByteArray());
    }
  }

  /** Fails for a required field that an event lacks. */
  record Missing(String path) implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      throw new IncompatibleSchemaException(
          path,
          "the job that stored the event lacked this required field. Make it @Nullable, or reject the event and send it again.");
    }
  }

  /** Converts by the decimal text, so that a view shows the same number. */
  record FloatToDouble() implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      output.writeDouble(Double.parseDouble(Codecs.of(Float.class).decode(input).toString()));
    }
  }

  record ToOptional(ConversionPlan content) implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      output.writeBoolean(true);
      content.convert(input, output);
    }
  }

  /** An entry count, 0 or 1 for an optional, and for each entry one value per child. */
  record Container(List<ConversionPlan> children) implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      int entryCount = input.readVarInt();
      output.writeVarInt(entryCount);
      for (int index = 0; index < entryCount; index++) {
        children.forEach(child -> child.convert(input, output));
      }
    }

    Container composeWith(Container next) {
      return new Container(
          IntStream.range(0, children.size())
              .mapToObj(index -> compose(children.get(index), next.children.get(index)))
              .toList());
    }
  }

  /** A member of the result, and the index that it has on the other side of the conversion. */
  record Member(int index, ConversionPlan plan) {}

  /** An enum or a union. {@code members} has the new index of each stored alternative. */
  record Alternatives(List<Member> members) implements ConversionPlan {
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      Member member = members.get(input.readVarInt());
      output.writeVarInt(member.index());
      member.plan().convert(input, output);
    }

    Alternatives composeWith(Alternatives next) {
      List<Member> composed = new ArrayList<>();
      for (Member member : members) {
        Member target = next.members.get(member.index());
        composed.add(new Member(target.index(), compose(member.plan(), target.plan())));
      }
      return new Alternatives(composed);
    }
  }

  /** A record. {@code members} has the stored index of each new field, or {@link #ADDED}. */
  record Fields(List<Schema> storedTypes, List<Member> members) implements ConversionPlan {
    static final int ADDED = -1;

    /** Copies each run of unchanged fields at once. */
    @Override
    public void convert(ByteReader input, ByteWriter output) {
      int[] offsets = new int[storedTypes.size() + 1];
      offsets[0] = input.getPosition();
      for (int index = 0; index < storedTypes.size(); index++) {
        BinaryForms.skipValue(storedTypes.get(index), input);
        offsets[index + 1] = input.getPosition();
      }
      int runStart = 0;
      int runEnd = 0;
      for (int index = 0; index < members.size(); index++) {
        Member member = members.get(index);
        int start = offsets[Math.max(0, member.index())];
        boolean isCopy = member.plan() instanceof Copy;
        if (!isCopy || start != runEnd) {
          output.writeBytes(input.getArray(), runStart, runEnd - runStart);
          runStart = start;
        }
        runEnd = isCopy ? offsets[member.index() + 1] : start;
        if (!isCopy) {
          input.setPosition(start);
          member.plan().convert(input, output);
        }
      }
      output.writeBytes(input.getArray(), runStart, runEnd - runStart);
      input.setPosition(offsets[storedTypes.size()]);
    }

    Fields composeWith(Fields next) {
      List<Member> composed = new ArrayList<>();
      for (Member member : next.members) {
        if (member.index() == ADDED) {
          composed.add(member);
        } else {
          Member source = members.get(member.index());
          composed.add(new Member(source.index(), compose(source.plan(), member.plan())));
        }
      }
      return new Fields(storedTypes, composed);
    }
  }
}
