// Plain JavaScript has no type checker, and the encoders drop or convert what does not fit.

import { create, fromBinary, isMessage, ScalarType, toBinary, type DescField, type DescMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { isWrapperDesc } from "@bufbuild/protobuf/wkt";

import { FencetxError } from "./errors.js";

/** checkString refuses a lone surrogate, which an encoder would replace with U+FFFD. */
export function checkString(path: string, value: unknown): void {
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) {
    throw newFieldError(path, "is not valid Unicode");
  }
}

/** checkPresent refuses a missing argument, which the encoder would replace with a zero value. */
export function checkPresent(path: string, value: unknown): void {
  if (value === undefined || value === null) {
    throw newFieldError(path, `is ${value}`);
  }
}

/** newFieldError returns the error for the field at path. */
export function newFieldError(path: string, problem: string): FencetxError {
  return new FencetxError("invalid_argument", `${path} ${problem}`);
}

/** MessageCheck validates one message of a request further. */
export type MessageCheck = (path: string, schema: DescMessage, fields: Record<string, unknown>) => void;

/** The results of copyRequest, which no application's code can change. */
const copies = new WeakSet<object>();

/** copyRequest validates input, and returns a copy that its caller's later changes do not affect. */
export function copyRequest<Schema extends DescMessage>(schema: Schema, input: MessageInitShape<Schema>, checkFurther?: MessageCheck): MessageShape<Schema> {
  if (copies.has(input)) {
    return input as MessageShape<Schema>;
  }
  checkMessage("request", schema, input, checkFurther);
  try {
    const copy = fromBinary(schema, toBinary(schema, create(schema, input)));
    copies.add(copy);
    return copy;
  } catch (cause) {
    throw new FencetxError("invalid_argument", `${schema.name}: ${String(cause)}`, { cause });
  }
}

/** checkMessage refuses an unknown field or a value of another type, at any depth of the initializer value. */
export function checkMessage(path: string, schema: DescMessage, value: unknown, checkFurther?: MessageCheck): void {
  checkPlainObject(path, value);
  const fields = value as Record<string, unknown>;
  // The encoder also reads inherited properties.
  for (const name of new Set([...Object.keys(fields), ...schema.members.map(({ localName }) => localName)])) {
    const content = fields[name];
    if (name === "$typeName" || name === "$unknown" || content === undefined || content === null) {
      continue;
    }
    const member = schema.members.find(({ localName }) => localName === name);
    if (member?.kind !== "oneof") {
      checkField(`${path}.${name}`, member, content, checkFurther);
    } else if (Object.values(content).some((part) => part !== undefined)) {
      const selection = content as { case?: string; value?: unknown };
      const field = member.fields.find(({ localName }) => localName === selection.case);
      checkField(`${path}.${name}.${selection.case}`, field, selection.value, checkFurther);
    }
  }
  checkFurther?.(path, schema, fields);
}

function checkPlainObject(path: string, value: unknown): void {
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw newFieldError(path, "is not a plain object");
  }
}

function checkField(path: string, field: DescField | undefined, content: unknown, checkFurther?: MessageCheck): void {
  if (field === undefined) {
    throw newFieldError(path, "is an unknown field");
  }
  if ((field.fieldKind === "list") !== Array.isArray(content) && field.scalar !== ScalarType.BYTES) {
    throw newFieldError(path, Array.isArray(content) ? "is an array; expected one value" : "is not an array");
  }
  if (field.fieldKind === "map") {
    checkPlainObject(path, content);
  }
  const isContainer = field.fieldKind === "list" || field.fieldKind === "map";
  for (const [key, element] of Object.entries(isContainer ? (content as object) : [content])) {
    const elementPath = isContainer ? `${path}[${key}]` : path;
    if (field.message?.typeName === "google.protobuf.Struct" && field.parent.typeName !== "google.protobuf.Value") {
      checkPlainObject(elementPath, element);
      checkStructValue(elementPath, element);
    } else if (field.fieldKind === "message" && field.oneof === undefined && isWrapperDesc(field.message) && !isMessage(element)) {
      checkField(elementPath, field.message.fields[0], element);
    } else if (field.message !== undefined) {
      checkMessage(elementPath, field.message, element, checkFurther);
    } else if (!matchesScalar(field.scalar, element)) {
      throw newFieldError(elementPath, `has the ${typeof element} value "${String(element).slice(0, 64)}", which its type cannot represent`);
    }
    checkString(elementPath, key);
    checkString(elementPath, element);
  }
}

/** checkStructValue refuses a part of a Struct field that is not JSON. */
function checkStructValue(path: string, value: unknown): void {
  checkString(path, value);
  if (value === null || ["boolean", "number", "string"].includes(typeof value)) {
    return;
  }
  if (!Array.isArray(value)) {
    checkPlainObject(path, value);
  }
  for (const [key, element] of Array.isArray(value) ? value.entries() : Object.entries(value as object)) {
    checkString(path, key);
    checkStructValue(`${path}[${key}]`, element);
  }
}

/** checkIntegerRanges refuses a varint in bytes that its field would truncate. fromBinary has accepted bytes. */
export function checkIntegerRanges(path: string, schema: DescMessage, bytes: Uint8Array): void {
  for (const reader = new BinaryReader(bytes); reader.pos < reader.len; ) {
    const [number, wireType] = reader.tag();
    const encoded = reader.skip(wireType, number);
    const content = wireType === WireType.LengthDelimited ? new BinaryReader(encoded).bytes() : encoded;
    const field = schema.fields.find((candidate) => candidate.number === number);
    if (field?.fieldKind === "map") {
      const parts = [{ number: 1, scalar: field.mapKey }, { number: 2, scalar: field.scalar, enum: field.enum, message: field.message }];
      checkIntegerRanges(path, { fields: parts.map((part) => ({ ...part, localName: field.localName })) } as DescMessage, content);
    } else if (field?.message !== undefined && wireType === WireType.LengthDelimited) {
      checkIntegerRanges(`${path}.${field.localName}`, field.message, content);
    } else if (field !== undefined && (wireType === WireType.Varint || wireType === WireType.LengthDelimited)) {
      const range = varintRanges.get(field.enum === undefined ? field.scalar : ScalarType.INT32);
      for (const list = new BinaryReader(content); range !== undefined && list.pos < list.len; ) {
        const integer = BigInt(list.int64());
        if (integer < range[0] || integer > range[1]) {
          throw newFieldError(`${path}.${field.localName}`, `has the varint ${integer}, which exceeds its type`);
        }
      }
    }
  }
}

/** The least and the greatest varint of each type with fewer than 64 bits. */
const varintRanges = new Map<ScalarType | undefined, [number, number]>([
  [ScalarType.BOOL, [0, 1]],
  [ScalarType.INT32, [-(2 ** 31), 2 ** 31 - 1]],
  [ScalarType.UINT32, [0, 2 ** 32 - 1]],
  [ScalarType.SINT32, [0, 2 ** 32 - 1]],
]);

/** matchesScalar leaves the ranges to the encoder. scalar is undefined for an enum. */
function matchesScalar(scalar: ScalarType | undefined, value: unknown): boolean {
  switch (scalar) {
    case ScalarType.STRING:
      return typeof value === "string";
    case ScalarType.BOOL:
      return typeof value === "boolean";
    case ScalarType.BYTES:
      return value instanceof Uint8Array;
    case ScalarType.FLOAT:
      return typeof value === "number" && (!Number.isSafeInteger(value) || Math.fround(value) === value);
    case ScalarType.DOUBLE:
      return typeof value === "number";
    default:
      return typeof value === "bigint" || Number.isSafeInteger(value) || (typeof value === "string" && /^-?\d+$/.test(value));
  }
}
