import { types } from "node:util";

import { create, fromBinary, toBinary, type DescMessage, type MessageShape } from "@bufbuild/protobuf";

import { FencetxError } from "./errors.js";
import { checkMessage, checkString, newFieldError } from "./validation.js";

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
    decodeValue: (bytes) => (bytes.length === 0 ? undefined : JSON.parse(new TextDecoder("utf-8", { fatal: true }).decode(bytes), checkJsonMember)) as Value,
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
      return message;
    },
  };
}

/** JSON.stringify encodes an object of these types without its content. */
const opaqueTypeChecks: ((value: unknown) => boolean)[] = [
  types.isMap, types.isSet, types.isWeakMap, types.isWeakSet, types.isMapIterator, types.isSetIterator, types.isGeneratorObject,
  types.isPromise, types.isRegExp, types.isNativeError, types.isAnyArrayBuffer, types.isDataView,
];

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
  if (value === undefined && Array.isArray(this)) {
    throw newFieldError(path, "is an undefined element of an array");
  }
  const unboxed = types.isBoxedPrimitive(value) ? (value as object).valueOf() : value;
  if (["bigint", "function", "symbol"].includes(typeof unboxed) || opaqueTypeChecks.some((hasType) => hasType(unboxed))) {
    throw newFieldError(path, "has a type that JSON cannot encode");
  }
  if (typeof unboxed === "object" && unboxed !== null && !Array.isArray(unboxed)) {
    checkInheritedFields(path, unboxed);
  }
  return checkJsonMember(name, unboxed);
}

/** Only the source text of a class shows its private fields. A compiler for a target below ES2022 stores each in a WeakMap. */
const privateStatePatterns = [
  /\bthis\.#/,
  // WeakMap.set. Reflect.set and Lodash's _.set define public fields.
  /(?<!\b(?:Reflect|_))\.set\(\s*(?:_this\d*|this)\s*,(?!\s*["'`])/,
  // A compiler's helper, such as __privateAdd or _classPrivateFieldInitSpec.
  /_(?:class_?)?private[\w.]*\)?\(\s*(?:_this\d*|this)\s*,/i,
  // A minified helper, whose arguments are this, the WeakMap and the value.
  /(?<![\w$.])[\w$]{1,2}\(this,[\w$]{1,2},(?!void 0)/,
];

/** checkInheritedFields refuses a getter or a field of a prototype of value, which JSON.stringify would omit, and a value whose fields are all private. */
function checkInheritedFields(path: string, value: object): void {
  for (let prototype = Object.getPrototypeOf(value); prototype !== null && prototype !== Object.prototype; prototype = Object.getPrototypeOf(prototype)) {
    if (Object.values(value).every((field) => field === undefined) && privateStatePatterns.some((pattern) => pattern.test(String(prototype.constructor)))) {
      throw newFieldError(path, "has only private fields, which JSON omits; pass a plain object or define toJSON");
    }
    for (const [name, descriptor] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
      const isField = descriptor.get !== undefined || (descriptor.enumerable && typeof descriptor.value !== "function");
      // The Object.prototype of another realm has the getter __proto__.
      if (isField && name !== "__proto__" && !Object.hasOwn(value, name)) {
        throw newFieldError(path, `inherits the property ${JSON.stringify(name)}, which JSON omits; pass a plain object or define toJSON`);
      }
    }
  }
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
