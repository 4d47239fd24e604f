import assert from "node:assert/strict";
import { test } from "node:test";

import { create, createFileRegistry, toBinary, type DescMessage } from "@bufbuild/protobuf";
import * as wkt from "@bufbuild/protobuf/wkt";

import { createJsonCodec, createProtobufCodec } from "../src/index.js";

/** defineOrderSchema returns a message with a wrapper field, a Struct field and a map of int32. */
function defineOrderSchema(): DescMessage {
  const { MESSAGE, INT32, STRING } = wkt.FieldDescriptorProto_Type;
  const dependencies = [wkt.file_google_protobuf_wrappers, wkt.file_google_protobuf_struct];
  const file = create(wkt.FileDescriptorProtoSchema, {
    name: "order.proto",
    syntax: "proto3",
    dependency: dependencies.map(({ proto }) => proto.name),
    messageType: [{
      name: "Order",
      field: [
        { name: "paid", number: 1, type: MESSAGE, typeName: ".google.protobuf.BoolValue" },
        { name: "notes", number: 2, type: MESSAGE, typeName: ".google.protobuf.Struct" },
        { name: "counts", number: 3, type: MESSAGE, typeName: ".Order.CountsEntry", label: wkt.FieldDescriptorProto_Label.REPEATED },
      ],
      nestedType: [{ name: "CountsEntry", options: { mapEntry: true }, field: [{ name: "key", number: 1, type: STRING }, { name: "value", number: 2, type: INT32 }] }],
    }],
  });
  const schema = createFileRegistry(file, (name) => dependencies.find(({ proto }) => proto.name === name)).getMessage("Order");
  assert.ok(schema);
  return schema;
}

const encodeMessage = (schema: DescMessage, value: unknown) => createProtobufCodec(schema).encodeValue(value as never);

test("the JSON codec refuses a number that it would round", () => {
  const decodeText = (text: string) => createJsonCodec().decodeValue(Buffer.from(text));
  for (const number of ["123456789012345678901234567890", "1234567890123.456789", "0.12345678901234567890", "1e-999"]) {
    assert.throws(() => decodeText(`{"note": "\\"", "amount": ${number}}`), { message: /field "amount" has the number .* not exact/ });
  }
  const exact = '[0.30000000000000004, 12.500000000000000000, 1e+300, 5e-324, 100000000000000000000, -0.0, "0.12345678901234567890"]';
  assert.deepEqual(decodeText(exact), JSON.parse(exact));
});

test("the protobuf codec refuses an input that it would change", () => {
  const order = defineOrderSchema();
  const inputs: [DescMessage, unknown, RegExp][] = [
    [wkt.Int64ValueSchema, undefined, /input is not a plain object/],
    [wkt.Int64ValueSchema, 500n, /input is not a plain object/],
    [wkt.BoolValueSchema, { value: "false" }, /input\.value /],
    [wkt.FloatValueSchema, { value: 16_777_217 }, /input\.value /],
    [wkt.StructSchema, { amount: 5 }, /input\.amount is an unknown field/],
    [order, { paid: "false" }, /input\.paid /],
    [order, { notes: { dates: [new Date(0)] } }, /input\.notes\[dates\]\[0\] /],
  ];
  for (const [schema, value, message] of inputs) {
    assert.throws(() => encodeMessage(schema, value), { code: "invalid_argument", message });
  }
  const valid = { paid: false, notes: { list: [1, null, { text: "a" }] }, counts: { a: -5 } };
  assert.deepEqual(createProtobufCodec(order).decodeValue(encodeMessage(order, valid)), { $typeName: "Order", ...valid });
  const struct = create(wkt.StructSchema, { fields: { a: { kind: { case: "structValue", value: { fields: { b: { kind: { case: "nullValue", value: 0 } } } } } } } });
  assert.deepEqual(createProtobufCodec(wkt.StructSchema).decodeValue(encodeMessage(wkt.StructSchema, struct)), struct);
});

test("the protobuf codec refuses an integer that it would truncate", () => {
  const encodeInteger = (value: bigint) => toBinary(wkt.Int64ValueSchema, create(wkt.Int64ValueSchema, { value }));
  const codec = createProtobufCodec(wkt.Int32ValueSchema);
  assert.throws(() => codec.decodeValue(encodeInteger(2n ** 32n + 5n)), { message: /output\.value has the varint 4294967301/ });
  assert.equal(codec.decodeValue(encodeInteger(-(2n ** 31n))).value, -(2 ** 31));
  const largeMapEntry = Uint8Array.of(0x1a, 6, 0x10, 0x85, 0x80, 0x80, 0x80, 0x10);
  assert.throws(() => createProtobufCodec(defineOrderSchema()).decodeValue(largeMapEntry), { message: /output\.counts has the varint/ });
});
