import { randomUUID } from "node:crypto";
import { types } from "node:util";

import { create, fromBinary, toBinary, type DescMessage, type MessageShape } from "@bufbuild/protobuf";

import { FencetxError } from "./errors.js";
import { checkIntegerRanges, checkMessage, checkString, newFieldError } from "./validation.js";

/** Codec converts a procedure's input or output. It must match the encoding that the Go type selects. */
export interface Codec<Value> {
  encodeValue(value: Value): Uint8Array;
  decodeValue(bytes: Uint8Array): Value;
}

/** Procedure declares a procedure that the nodes registered with RegisterPublic. */
export interface Procedure<Input, Output> {
  readonly name: string;
  readonly input: Codec<Input>;
  readonly output: Codec<Output>;
}

/** bytesCodec matches Go's []byte. */
export const bytesCodec: Codec<Uint8Array> = { encodeValue: (value) => value, decodeValue: (bytes) => bytes };

/** createJsonCodec matches encoding/json, and Go's struct{} if Value is void. It does not validate the shape of what it decodes. */
export function createJsonCodec<Value>(): Codec<Value> {
  return {
    encodeValue: (value) => Buffer.from(JSON.stringify(value, checkJsonInput) ?? ""),
    decodeValue: (bytes) => (bytes.length === 0 ? undefined : parseJson(new TextDecoder("utf-8", { fatal: true }).decode(bytes))) as Value,
  };
}

/** createProtobufCodec matches a Go proto.Message. */
export function createProtobufCodec<Schema extends DescMessage>(schema: Schema): Codec<MessageShape<Schema>> {
  return {
    encodeValue: (value) => {
      checkMessage("input", schema, value);
      return toBinary(schema, create(schema, value));
    },
    decodeValue: (bytes) => {
      const message = fromBinary(schema, bytes);
      checkMessage("output", schema, message, (path, _, fields) => {
        const [unknownField] = (fields as MessageShape<DescMessage>).$unknown ?? [];
        if (unknownField !== undefined) {
          throw newFieldError(path, `has the unknown field ${unknownField.no}`);
        }
      });
      checkIntegerRanges("output", schema, bytes);
      return message;
    },
  };
}

/** parseJson is JSON.parse, but refuses a number whose digits a JavaScript number does not keep. */
function parseJson(text: string): unknown {
  const value: unknown = JSON.parse(text, checkJsonMember);
  // A number of up to 15 digits without a long exponent is always exact.
  if (/[\d.]{16}|\d[eE][-+]?\d{3}/.test(text)) {
    // The reviver of Node.js 20 does not get a number's text, so each inexact number becomes a marked string.
    const mark = randomUUID();
    const marked = text.replace(/\\.|"|-?\d[\d.eE+-]*/g, createNumberMarker(mark));
    JSON.parse(marked, (name, member: unknown) => {
      if (typeof member === "string" && member.startsWith(mark)) {
        throw newFieldError(`field ${JSON.stringify(name)}`, `has the number ${member.slice(mark.length, mark.length + 64)}, which is not exact`);
      }
      return member;
    });
  }
  return value;
}

/** createNumberMarker returns a replacer for escapes, quotes and numbers, which turns an inexact number into a string after mark. */
function createNumberMarker(mark: string): (token: string) => string {
  let isInString = false;
  return (token) => {
    isInString = isInString !== (token === '"');
    return isInString || token === '"' || getSignificantDigits(token) === getSignificantDigits(String(Number(token))) ? token : `"${mark}${token}"`;
  };
}

function getSignificantDigits(number: string): string {
  const digits = number.replace(/[eE].*|[-.]/g, "").replace(/^0+/, "");
  let length = digits.length;
  while (digits[length - 1] === "0") {
    length--;
  }
  return digits.slice(0, length);
}

/** checkJsonMember returns value, unless JSON drops or changes it. */
function checkJsonMember(name: string, value: unknown): unknown {
  const path = `field ${JSON.stringify(name)}`;
  checkString(path, name);
  checkString(path, value);
  // Beyond 2^64 a number is no Go integer.
  if (typeof value === "number" && (!Number.isFinite(value) || (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) <= 2 ** 64))) {
    throw newFieldError(path, `has the number ${value}, which is not exact`);
  }
  return value;
}

/** checkJsonInput is checkJsonMember for JSON.stringify, which has already applied a method toJSON to value. */
function checkJsonInput(this: Record<string, unknown>, name: string, value: unknown): unknown {
  const path = `field ${JSON.stringify(name)}`;
  if (value === null && types.isDate(this[name])) {
    throw newFieldError(path, "is an invalid Date");
  }
  if (value === undefined && this[name] !== undefined) {
    throw newFieldError(path, "has a method toJSON that returns undefined");
  }
  if (value === undefined && Array.isArray(this)) {
    throw newFieldError(path, "is an undefined element of an array");
  }
  const unboxed = types.isBoxedPrimitive(value) ? (value as object).valueOf() : value;
  if (["bigint", "function", "symbol"].includes(typeof unboxed)) {
    throw newFieldError(path, "has a type that JSON cannot encode");
  }
  if (typeof unboxed === "object" && unboxed !== null) {
    checkJsonContainer(path, unboxed);
  }
  return checkJsonMember(name, unboxed);
}

/**
 * checkJsonContainer accepts only a plain object or array whose properties JSON.stringify visits. No program can list
 * the private fields of any other object.
 */
function checkJsonContainer(path: string, value: object): void {
  if (!hasPlainPrototype(value)) {
    const advice = "pass a plain object with its fields, or define toJSON";
    throw newFieldError(path, `is not a plain object or array, so JSON may omit a part of it; ${advice}`);
  }
  // The keys of an array are its indexes, "length", and then any others.
  const names = Reflect.ownKeys(value).slice(Array.isArray(value) ? value.length + 1 : 0);
  for (const name of names) {
    const isEnumerable = Object.prototype.propertyIsEnumerable.call(value, name);
    // A hidden symbol is a library's mark, such as Symbol.toStringTag.
    if (typeof name === "symbol" ? isEnumerable : !isEnumerable || Array.isArray(value)) {
      throw newFieldError(path, `has the property ${String(name)}, which JSON omits`);
    }
  }
}

/** hasPlainPrototype also recognizes the Object.prototype and the Array.prototype of another realm. */
function hasPlainPrototype(value: object): boolean {
  const prototype: object | null = Object.getPrototypeOf(value);
  if (Array.isArray(value)) {
    return Array.isArray(prototype);
  }
  return prototype === null || (Object.getPrototypeOf(prototype) === null && Object.hasOwn(prototype, "isPrototypeOf"));
}

/** decodeOutput throws a FencetxError with code if the output of procedure does not decode. */
export function decodeOutput<Input, Output>(procedure: Procedure<Input, Output>, bytes: Uint8Array, code: "internal" | "outcome_unknown"): Output {
  try {
    return procedure.output.decodeValue(bytes);
  } catch (cause) {
    const message = `procedure "${procedure.name}" succeeded, but its output cannot be decoded: ${String(cause)}`;
    throw new FencetxError(code, message, { reason: "output_undecodable", cause });
  }
}

/** defineProcedure declares the procedure called name. Both codecs are JSON by default. */
export function defineProcedure<Input, Output>(name: string, input = createJsonCodec<Input>(), output = createJsonCodec<Output>()): Procedure<Input, Output> {
  return { name, input, output };
}
