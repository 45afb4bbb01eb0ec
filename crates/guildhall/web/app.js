var Ee=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}},ut=class extends Error{isCertain;name="Outdated";constructor(e=!0){super(
"the server has sent what only a later release can read; upgrade this program, or reload this page"),this.isCertain=e}};function y(n,e){if(!n)throw new Ee(e)}var th="6368616e6e656c";function Jn(n){return n.endsWith(`${th}00`)?"SinceJoin":n.endsWith(`${th}01`)?"Full":null}function z(n){return Jn(n)!==null}function Pm(n,e){return`${n.slice(0,48)}${th}${e==="\
Full"?"01":"00"}`}function Nm(n){if(n.kind==="Expire")return n.retention_s>0;if(n.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Jump","Missing","Upgrade","Later"].includes(n.kind);let e=n.
value;return e.kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function Qa(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var ec=n=>n?`"${n}" `:"";function Sr(n,e=""){if(typeof n!="number")throw new TypeError(ec(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(ec(e)+"expected integer >= 0, got "+n);return n}function Um(n,e=""){if(typeof n!="boolean")throw new TypeError(ec(e)+"expected boolean, got type="+typeof n);return n}function yn(n,e,t=""){if(Qa(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Sr(
e,"length");let r=Qa(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=ec(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function nh(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function Dm(n,e){yn(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function tc(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}function rh(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}var Fm=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",gk=Array.from({length:256},(n,e)=>e.toString(16).padStart(2,"0"));function Ve(n){if(yn(n),Fm)return n.toHex();
let e=[],t="";for(let r of n)e.push(gk[r]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Hm(n){return n>=48&&n<=57?n-48:n>=65&&n<=70?n-55:n>=97&&n<=102?n-87:void 0}function He(n){
if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);if(Fm)try{return Uint8Array.fromHex(n)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=n.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let r=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Hm(n.charCodeAt(o)),a=Hm(n.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=n[o]+n[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}r[s]=i*16+a}return r}function Rt(...n){let e=0;for(let r=0;r<n.length;r++){let s=n[r];yn(s),e+=s.length}let t=new Uint8Array(e);for(let r=0,s=0;r<n.length;r++){let o=n[r];t.set(o,s),s+=o.length}return t}function sh(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function wk(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function oh(n,e){return wk((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}function yo(n=32){Sr(n,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(n>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${n}`);return e.getRandomValues(new Uint8Array(n))}var ih=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var ah=Array.from("0123456789abcdef",n=>n.charCodeAt(0)),jm=Int8Array.from({length:128},(n,e)=>ah.indexOf(e)),yk=54e4,xn=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,y(this.items<=yk+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return y(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let r=this.skip(e);r<this.offset;r++){let s=this.bytes[r];t.push(ah[s>>4],ah[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let r=this.skip(e),s=this.offset-1;s>=r;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let r=0;r<5;r++){let s=this.number(1);if(t+=(s&127)*128**r,s<128)return y((s>0||r===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Ee("Malformed")}},Ei=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:r}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(jm[e.
charCodeAt(o)]??-1)<<4|(jm[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");r[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:Zn(e);if(this.length((t??e).
length),t)this.put(t);else for(let r=0;r<e.length;r++)this.number(1,e.charCodeAt(r))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let r=this.
grow(e),s=t;r<this.size;r++,s>>>=8)this.buffer[r]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function re(n,e){let t=new Ei;return n.write(t,e),t.finish()}function Te(n,e){let t=new xn(e),r=n.read(t);return y(t.left===0,"Malformed"),r}function Km(n,e){let t=new xn(e),r=n.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);y(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:r,additions:s}}function qm(n){return{read:e=>e.
number(n),write:(e,t)=>e.number(n,t)}}var pt=qm(1),T=qm(4),j={read:n=>BigInt(n.number(4))+(BigInt(n.number(4))<<32n),write(n,e){n.number(4,Number(e&0xffffffffn)),n.number(4,Number(e>>32n))}};function It(...n){
return{read(e){let t=n[e.number(1)];return y(t!==void 0,"Malformed"),t},write(e,t){let r=n.indexOf(t);if(r<0)throw new RangeError(`${String(t)} is not one of ${n.join(", ")}`);e.number(1,r)}}}var pe=It(
!1,!0),ct={read:n=>new Uint8Array(n.take(n.length())),write(n,e){n.length(e.length),n.put(e)}},xk=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),vk=new TextEncoder;function Zn(n){return vk.encode(n)}
var me={read(n){try{return xk.decode(n.take(n.length()))}catch{throw new Ee("Malformed")}},write:(n,e)=>n.text(e)};function vn(n){return{read:e=>e.hex(n),write(e,t){if(t.length!==2*n)throw new RangeError(
`expected ${2*n} hexadecimal digits`);e.hex(t)}}}function B(n){return{read:e=>pe.read(e)?n.read(e):null,write(e,t){pe.write(e,t!==null),t!==null&&n.write(e,t)}}}function M(n,e){return{read(t){let r=[];
for(let s=t.count(e);s>0;s--)r.push(n.read(t));return r},write(t,r){t.length(r.length);for(let s of r)n.write(t,s)}}}function oe(n,e){return{read:t=>[n.read(t),e.read(t)],write(t,r){n.write(t,r[0]),e.
write(t,r[1])}}}function $m(n,e){let t=M(oe(me,n),e),r=([s])=>Ve(re(me,s));return{read(s){let o=t.read(s),i=o.map(r);return y(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>r(i)<r(a)?-1:1))}}function E(n){let e=Object.entries(n).map(([t,r])=>({name:t,field:r}));return{read(t){let r={};for(let{name:s,field:o}of e)r[s]=o.read(t);return r},write(t,r){for(let{
name:s,field:o}of e)o.write(t,r[s])}}}function Ms(n,e){return{read:t=>Object.assign(n.read(t),e.read(t)),write(t,r){n.write(t,r),e.write(t,r)}}}function bn(n,e){let[t,r]=[It(0,1,2),B(n)];return{read(s){
let o=t.read(s);return o===2?[r.read(s),e.read(s)]:[o===1?n.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),r.write(s,o),i!==void 0&&e.write(s,i)}}}function kn(n,e,t){return{read:r=>e(n.
read(r)),write:(r,s)=>n.write(r,t(s))}}var Oi={value:It()};function he(n){let e=Object.entries(n).map(([r,s])=>({kind:r,body:E(s)})),t=It(...e);return{read(r){let{kind:s,body:o}=t.read(r);return{kind:s,
...o.read(r)}},write(r,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(r,o),o.body.write(r,s)}}}var[Wm,bk]=[16,1024],rn=E({tag:pt,value:ct});function Qn({tag:n}){return n>=128}function ch(n,e){return{read(t){let r=n.read(t);return y(e(r),"Malformed"),r},write:n.write}}function Ai(n){return ch(rn,
({value:e})=>e.length<=n)}function lh(n){return n.length<=Wm&&n.reduce((e,{value:t})=>e+t.length,0)<=bk}var Er=ch(M(rn,Wm),n=>lh(n)&&n.every(({tag:e,value:t},r)=>t.length>0&&e>(n[r-1]?.tag??-1))),xo=ch(
Er,n=>n.length>0);function vo(n,e,t){let r=E({...n,[e]:bn(t,xo)});return{read(s){let o=r.read(s),[i,a]=o[e];return o[e]=i,a?{...o,extensions:a}:o},write:(s,o)=>r.write(s,{...o,[e]:[o[e],o.extensions?.
length?o.extensions:void 0]})}}var mt=j,gt=j;var So=4,er=1,Gm=2,ft=3,Rs=4,Yr=1,Ri=6,b=vn(32),_=vn(32),be=vn(64),rt=vn(16),ce="00".repeat(32);function ie(n){return E({value:n,signature:be})}var fh=It("Member","Moderator","Owner"),Ls=It("SinceJoin",
"Full"),rc=E({name:me,home:B(_)}),Li=he({Salt:{value:rt},Hash:{value:b}}),ko=E({position:mt,cover:Li}),nc=vn(16),kk=he({Homeless:{},Home:{home:_},Demoted:{home:B(_),demoted:mt},Named:{home:B(_),demoted:B(
mt),naming:ko},Keyed:{home:B(_),demoted:B(mt),naming:B(ko),recovery:nc,number:T},Extended:{home:B(_),demoted:B(mt),naming:B(ko),keys:B(E({recovery:nc,number:T})),extensions:xo}}),tr=kn(E({role:fh,joined:mt,
joined_at:T,floor:mt,name:me,end:kk}),({role:n,joined:e,joined_at:t,floor:r,name:s,end:o})=>{let i={name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],
l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0},f={role:n,joined:e,joined_at:t,floor:r,profile:i,demoted:a,naming:c,keys:l};return o.kind==="Extended"?{...f,keys:o.keys??
l,extensions:o.extensions}:f},({role:n,joined:e,joined_at:t,floor:r,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l},extensions:f})=>{let u=h=>({role:n,joined:e,joined_at:t,floor:r,
name:s,end:h});return f?.length?u({kind:"Extended",home:o,demoted:i,naming:a,keys:c?{recovery:c,number:l}:null,extensions:f}):u(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"\
Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Homeless"}:{kind:"Home",home:o})}),Xm=E({expires:T,uses:B(T)}),Vm=E({is_paused:pe,per_minute:B(T)}),zm={Link:{},
Offer:{},Gated:{gate:Vm},Lasting:{gate:Vm}},Sk=E({maker:_,position:mt,use:he({...zm,Extended:{extensions:xo,use:he(zm)}})}),sc=kn(E({expires:T,end:bn(T,Sk)}),({expires:n,end:[e,t]})=>{let r=t?.use.kind===
"Extended"?t.use.use:t?.use,s=t?.use.kind==="Extended"?{extensions:t.use.extensions}:{};return{expires:n,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:r?.kind==="Offer"}:null,gate:{...r&&
"gate"in r?r.gate:{is_paused:!1,per_minute:null},is_lasting:r?.kind==="Lasting"},...s}},({expires:n,uses:e,origin:t,gate:r,extensions:s})=>{let o={kind:t?.is_offer?"Offer":"Link"},a=r.is_lasting||r.is_paused||
r.per_minute!==null?{kind:r.is_lasting?"Lasting":"Gated",gate:r}:o,c=s?.length?{kind:"Extended",extensions:s,use:a}:a;return{expires:n,end:[e,t?{...t,use:c}:void 0]}}),uh=E({user:_,time:T}),Ek=E({read_only:pe,
slow_s:T,no_circles:pe,guarded:pe,heir:B(_),closed:pe}),hh={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1,locked:!1,previewed:!1},dh=1024,ph=16*dh,oc=M(E({index:mt,position:gt}),ph),
Ok=E({locked:pe,previewed:pe,extensions:Er}),Ak=E({losses:M(gt,1024),name:bn(ko,Ok),topic:B(ko),rules:Ek}),ic=kn(E({name:me,topic:me,full_since:bn(mt,oc),retention_s:B(T),keys_open:pe,keys:$m(ct,128),
end:bn(j,bn(uh,Ak))}),({full_since:[n,e],end:[t,r],...s})=>{y(e?.length!==0,"Malformed");let o=r?.[1],i=o?.name[1];return{...s,full_since:n,jumps:e??[],seal:t,format:i?Rs:o?ft:r?Gm:er,closed:r?.[0]??null,
losses:o?.losses??[],namings:[o?.name[0]??null,o?.topic??null],rules:o?{...o.rules,locked:i?.locked??!1,previewed:i?.previewed??!1}:hh,extensions:i?.extensions??[]}},({full_since:n,jumps:e,seal:t,format:r,
closed:s,losses:o,namings:[i,a],rules:c,extensions:l,...f})=>{let u=r>ft?{locked:c.locked,previewed:c.previewed,extensions:l}:void 0,h=r>Gm?{losses:o,name:[i,u],topic:a,rules:c}:void 0;return{...f,full_since:[
n,e.length>0?e:void 0],end:[t,r>er?[s,h]:void 0]}}),ac=E({name:me,naming:B(ko),created:mt,is_archived:pe,extensions:Er}),Mi=E({settings:b,roster:b,members:j,bans:b,invites:b}),bo=1n<<56n,Eo={read(n){let e=Mi.
read(n),t=e.members/bo;y(t<32n,"Malformed");let r=(o,i,a)=>{let c=t&o?i.read(n):a;return y(!(t&o)||c!==a,"Malformed"),c},s={channels:r(1n,b,ce),citation:r(2n,j,0n),extensions:r(4n,b,ce),timeouts:r(8n,
b,ce),preview:r(16n,b,ce)};return{...e,members:e.members%bo,...s}},write(n,e){let{channels:t,citation:r,extensions:s,timeouts:o,preview:i}=e,a=(l,f)=>f===ce?0n:l,c=a(1n,t)|(r===0n?0n:2n)|a(4n,s)|a(8n,
o)|a(16n,i);Mi.write(n,{...e,members:e.members%bo+c*bo}),c&1n&&b.write(n,t),c&2n&&j.write(n,r),c&4n&&b.write(n,s),c&8n&&b.write(n,o),c&16n&&b.write(n,i)}},Oo=he({Settings:{value:b},Roster:{root:b,members:j},
Bans:{value:b},Invites:{value:b},Channels:{value:b},Citation:{value:j},Extensions:{value:b},Timeouts:{value:b},Preview:{value:b}});function Ts(n){return he({Empty:{},Leaf:{key:_,value:n},Branch:{},Pruned:{
value:b}})}var Ao=E({version:pt,owner:_,server:_,salt:rt}),Mo=E({version:pt,group:b,previous:b,tenure:T,server:_}),cc=E({order:ie(Mo),key:_}),Ro=E({version:pt,group:b,previous:b,owner:_}),Mk=E({shared:T,records:ct,
owner:_,owner_key:_,has_standing_order:pe}),Rk=E({shared:T,records:ct}),Lk=E({left:M(b),carried:M(Rk),owner:_,owner_keys:M(_),keeps_standing_order:pe}),Ti=kn(E({version:pt,group:b,after:b,server:_,rest:bn(
Mk,Lk)}),({rest:[n,e],...t})=>({...t,overrules:n,settles:e??null}),({overrules:n,settles:e,...t})=>({...t,rest:[n,e??void 0]})),Tk=he({None:{},Last:{value:be},Earlier:{records:T,signature:be}}),mh=E({
version:pt,group:b,previous:b,tenure:T,server:_,key:_,number:T,copied:T,order:B(ie(Ti)),entrustment:Tk}),Ck=he({StandingOrder:{value:pe},Standby:{value:B(_)},OwnerKey:{value:_},Later:{value:Ai(64)}}),
Or=E({version:pt,group:b,previous:b,change:Ck}),St=he({Genesis:{charter:ie(Ao),key:_,signature:be},Handoff:{succession:ie(cc),release:be},Owner:{change:ie(Ro),witness:be},Loss:{value:mh,signature:be},
Amendment:{amendment:ie(Or),consent:B(be),witness:be},Later:{value:rn}}),Ae=E({server:_,addresses:M(me,8)}),Lo=vo({hint:Ae,serial:j,name:me,web:B(me)},"web",me),Ym=he({Card:{value:ie(Lo)},Hint:{value:Ae}}),
Vt=E({skipped:T,records:M(St),card:B(ie(Lo))});var sn=E({recovery:_,appointment:be,number:T,key:_,signature:be}),Qm=he({First:{},Appointing:{value:nc},Certified:{value:sn}}),gh=he({First:{value:b},Group:{id:b,hints:M(Ae)},Handle:{value:me},Home:{value:Ae}}),
lc=E({number:B(T),bytes:ct}),fc=E({version:j,bytes:ct}),eg=he({Unlisted:{},Restored:{value:T},Unknown:{},Unfollowed:{}}),wh=E({serial:j,home:B(Ae),signature:be}),Ci=E({base:_,recovery:_,namer:_}),yh=E(
{binding:Ci,home:B(Ae),signature:be}),[Jm,Zm]=[B(fc),B(eg)],uc=kn(E({user:_,certificate:sn,notes:M(lc),joined:M(b),end:he({Absent:{},Present:{markers:fc},Extended:{markers:Jm,gap:Zm,unused:B(be)},Resident:{
markers:Jm,gap:Zm,residence:wh}})}),({user:n,certificate:e,notes:t,joined:r,end:s})=>({user:n,certificate:e,notes:t,joined:r,markers:"markers"in s?s.markers:null,gap:"gap"in s?s.gap:{kind:"Unlisted"},
residence:"residence"in s?s.residence:null}),({markers:n,gap:e,residence:t,...r})=>({...r,end:t?{kind:"Resident",markers:n,gap:e,residence:t}:{kind:"Extended",markers:n,gap:e,unused:null}})),hc=E({home:_,
vault:uc,untold:M(Ae)}),dc=E({home:_,over:b,vault:uc}),tg=E({notes:M(lc),gap:B(eg)}),pc=E({home:_,recovery:_}),mc=E({user:_,home:_,handle:me,place:j});var Ik=he({ReadOnly:{value:pe},SlowS:{value:T},NoCircles:{value:pe},Guarded:{value:pe},Heir:{value:B(_)},Closed:{value:pe},Locked:{value:pe},Previewed:{value:pe}}),_k=he({Name:{value:me},Topic:{value:me},
History:{value:Ls},RetentionS:{value:B(T)},KeysOpen:{value:pe},Key:{name:me,value:B(ct)},Rule:{value:Ik},Later:{value:rn}}),Bk=he({Create:{name:me,history:Ls},Rename:{channel:b,name:me},Archive:{channel:b,
is_archived:pe}}),Un=he({Message:{content_type:me,body:ct},Create:{name:me,history:Ls,profile:rc},Join:{invite:_,proof:be,profile:rc},Add:{user:_},Leave:{},Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{
user:_,role:fh},SetProfile:{value:rc},Set:{value:_k},Invite:{key:_,terms:Xm},Revoke:{key:_},Retract:{position:gt,salt_hash:b},Purge:{ranges:M(E({start:gt,end:gt}))},PassOwnership:{user:_,record:B(ie(Ro))},
Removal:{user:_},Expire:{before:gt,retention_s:T},Seal:{position:mt,previous:b,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},Close:{value:uh},Home:{home:_,contacts:M(
Ym,4)},SetName:{value:me},SetHome:{value:B(_)},Loss:{tenure:T,first_lost:gt,owner:B(E({user:_,is_admitted:pe}))},Certify:{user:_,certificate:sn},PauseInvite:{key:_,is_paused:pe},RateInvite:{key:_,per_minute:B(
T)},Standby:{value:B(Ae)},Missing:{ranges:M(E({start:gt,end:gt}))},CertifyAtHome:{user:_,certificate:sn},Channel:{value:Bk},BeginChannel:{value:Ls},Rehome:{user:_,recovery:_,residence:wh},Later:{value:rn},
Timeout:{user:_,for_s:T},KeepInvite:{key:_,is_lasting:pe},Jump:{position:gt}}),ng=kn(E({end:he({Absent:{},Present:{turn:T},Extended:{turn:B(T),extensions:xo},Pass:{turn:B(T),pass:T,extensions:Er}}),covers:M(
B(Li),2),signer:Qm}),({end:n,covers:e,signer:t})=>{let r="extensions"in n&&n.extensions.length>0?{extensions:n.extensions}:{};return{turn:"turn"in n?n.turn:null,covers:e,signer:t,pass:"pass"in n?n.pass:
null,...r}},({turn:n,covers:e,signer:t,pass:r,extensions:s=[]})=>r!==null?{end:{kind:"Pass",turn:n,pass:r,extensions:s},covers:e,signer:t}:s.length>0?{end:{kind:"Extended",turn:n,extensions:s},covers:e,
signer:t}:{end:n===null?{kind:"Absent"}:{kind:"Present",turn:n},covers:e,signer:t}),Ii={turn:null,covers:[],signer:{kind:"First"},pass:null},rg=E({version:pt,author:_,salt:rt,deadline:T,content:Un}),xh={
read(n){let e=rg.read(n);return Object.assign(e,{annex:e.version<ft?Ii:ng.read(n)})},write(n,e){rg.write(n,e),e.version>=ft&&ng.write(n,e.annex)}},Cs=Ms(xh,E({signature:be})),og=E({invite:_,proof:be,pass:B(
T)}),_t=E({stream:b,entry:Cs}),Pk=It("Message","Purge","State","Seal"),sg=he({Full:{time:T,entry:Cs,changes:M(Oo)},Withheld:{time:T,author:b,entry:b,purge:mt},Stripped:{time:T,entry:Cs,changes:M(Oo),purge:mt},
WithheldChanging:{time:T,author:b,entry:b,changes:M(Oo),purge:mt}}),ig={read(n){let e=sg.read(n);return e.kind!=="WithheldChanging"?e:(y(e.changes.length>0,"Malformed"),{...e,kind:"Withheld"})},write(n,e){
let t=e.kind==="Withheld"&&e.changes?.length?e.changes:null;sg.write(n,e.kind==="Withheld"&&t?{...e,kind:"WithheldChanging",changes:t}:e)}},nr=E({stream:b,position:mt,previous:b,tree:b,tenure:T,time:T,
class:Pk,messages:j,state:b,author:b,entry:b}),Jr=E({stream:b,position:mt,id:b}),ag=E({position:mt,previous:b,peaks:M(b),roots:Eo,messages:j,tenure:T,time:T});var Nk=n=>n/2**32|0,Hk=n=>n>>>0;function cg(n,e,t,r){let s=Nk(t),o=Hk(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var _i=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){Sr(e,"blockLen"),Sr(t,"outputLen"),Sr(r,"padOffset"),Um(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=rh(this.buffer)}update(e){nh(this),yn(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=rh(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
nh(this),Dm(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),cg(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function vh(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var bh=vh(new Uint32Array(8),Math.sqrt,-1516613119);var kh=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var lg=vh(new Int32Array(64),Math.cbrt,-366505483),gc=new Int32Array(new ArrayBuffer(64)),Sh=!1;function hg(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var Uk=new Int32Array(8);function dg(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],x=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((x>>>17|x<<15)^(x>>>19|x<<13)^x>>>10)|0)|0,e[d]=p}f=((l+lg[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],x=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((x>>>17|x<<15)^(x>>>19|x<<13)^x>>>10)|0)|0,
e[m]=g}f=((l+lg[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function Dk(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),dg(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)hg(i,a,o[a>>>2]);return i}function Fk(n,e,t,r){let s=!Sh,o=s?gc:new Int32Array(16),i=s?Uk:new Int32Array(8);s&&(Sh=!0);try{return Dk(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Sh=!1)}}function jk(n,e){let t=n.outputLen;return sh(n,119,(r,s)=>Fk(r,s,e,t))}var Oh=class extends _i{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)gc[r]=e.getInt32(t,!1);dg(this.S,gc)}roundClean(){for(let e=0;e<16;e++)gc[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Ah=class extends Oh{constructor(){super(
32,bh)}};var fg=(()=>{let n=new Uint32Array(160),e=BigInt,t=e(2),r=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/r;while(l<f);n[i++]=Number(f/s),n[i++]=Number(f%s)}return n})(),wc=new Uint32Array(16),yc=new Uint32Array(16),Kk=new Int32Array(16),Eh=!1;function pg(n,e,t){let r=n[0]|0,s=n[1]|
0,o=n[2]|0,i=n[3]|0,a=n[4]|0,c=n[5]|0,l=n[6]|0,f=n[7]|0,u=n[8]|0,h=n[9]|0,d=n[10]|0,p=n[11]|0,m=n[12]|0,g=n[13]|0,w=n[14]|0,x=n[15]|0;for(let O=0;O<80;O++){let A=O&15;if(O>=16){let R=e[A+1&15],D=t[A+1&
15],W=e[A+14&15],G=t[A+14&15],ae=R>>>1^D<<31^R>>>8^D<<24^R>>>7,ue=R<<31^D>>>1^R<<24^D>>>8^R<<25^D>>>7,le=W>>>19^G<<13^W<<3^G>>>29^W>>>6,Oe=W<<13^G>>>19^W>>>29^G<<3^W<<26^G>>>6,Ie=t[A+9&15]+t[A]+(ue>>>
0)+(Oe>>>0);e[A]=e[A+9&15]+e[A]+ae+le+(Ie/2**32|0),t[A]=Ie}let L=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,q=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,C=(x>>>0)+fg[2*O+1]+t[A]+((g^h&(p^g))>>>0)+(q>>>0),U=w+fg[2*
O]+e[A]+(m^u&(d^m))+L,H=r>>>28^s<<4^r<<30^s>>>2^r<<25^s>>>7,I=r<<4^s>>>28^r>>>2^s<<30^r>>>7^s<<25,te=r&o^a&(r^o),ne=s&i^c&(s^i);w=m,x=g,m=d,g=p,d=u,p=h;let K=(f>>>0)+C;u=l+U+(K/2**32|0)|0,h=K|0,l=a,f=
c,a=o,c=i,o=r,i=s;let V=C+(I>>>0)+(ne>>>0);r=U+H+te+(V/2**32|0)|0,s=V|0}let k=(n[1]>>>0)+(s>>>0);n[0]+=r+(k/2**32|0),n[1]=k,k=(n[3]>>>0)+(i>>>0),n[2]+=o+(k/2**32|0),n[3]=k,k=(n[5]>>>0)+(c>>>0),n[4]+=a+
(k/2**32|0),n[5]=k,k=(n[7]>>>0)+(f>>>0),n[6]+=l+(k/2**32|0),n[7]=k,k=(n[9]>>>0)+(h>>>0),n[8]+=u+(k/2**32|0),n[9]=k,k=(n[11]>>>0)+(p>>>0),n[10]+=d+(k/2**32|0),n[11]=k,k=(n[13]>>>0)+(g>>>0),n[12]+=m+(k/
2**32|0),n[13]=k,k=(n[15]>>>0)+(x>>>0),n[14]+=w+(k/2**32|0),n[15]=k}function ug(n,e,t){if(t+4<=e)return n[t]<<24|n[t+1]<<16|n[t+2]<<8|n[t+3];let r=0;for(let s=0;s<4&&t+s<=e;s++)r|=(t+s<e?n[t+s]:128)<<
24-8*s;return r}function qk(n,e,t,r,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=ug(n,e,l+f*8),i[f]=ug(n,e,l+f*8+4);l+128===a&&(i[15]=e*8),pg(s,o,i)}let c=new Uint8Array(
r);for(let l=0;l<r;l+=4)hg(c,l,s[l>>>2]);return c}function $k(n,e,t,r){let s=!Eh,o=s?Kk:new Int32Array(16),i=s?wc:new Uint32Array(16),a=s?yc:new Uint32Array(16);s&&(Eh=!0);try{return qk(n,e,t,r,o,i,a)}finally{
tc(o,i,a),s&&(Eh=!1)}}function Wk(n,e){let t=n.outputLen;return sh(n,239,(r,s)=>$k(r,s,e,t))}var Mh=class extends _i{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=8)wc[r]=e.getUint32(t),yc[r]=e.getUint32(t+4);pg(this.S,wc,yc)}roundClean(){tc(wc,yc)}destroy(){
this.destroyed=!0,tc(this.buffer,this.S)}},Rh=class extends Mh{constructor(){super(64,kh)}};var xc=jk(oh(()=>new Ah,ih(1)),bh);var Is=Wk(oh(()=>new Rh,ih(3)),kh);var bc=It("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived","Inherited","Locked",
"Later","TimedOut","PassInvalid","NoPreview","Withdrawn"),mg=Ai(8),Gk={read(n){let e=bc.read(n);return e==="Later"?{kind:e,value:mg.read(n)}:e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="Invit\
eBusy"||e==="TimedOut"?{kind:e,value:T.read(n)}:e},write(n,e){bc.write(n,typeof e=="string"?e:e.kind),typeof e!="string"&&(e.kind==="Later"?mg.write(n,e.value):T.write(n,e.value))}};function Ar(n){return typeof n==
"string"?n:n.kind==="Later"&&Qn(n.value)?"Unsettled":n.kind}function kc(n){return Th(n,"WrongTurn")}function Th(n,e){let t=n?.kind==="Refused"&&n.value;return typeof t=="object"&&t.kind===e?t.value:null}
var Vk=E({circle:b,name:me,maker:_,expires:T}),zk=he({SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:T},TargetBehind:{value:T}}),Xk=he({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{
value:pt},NoRoom:{},Clocks:{value:zk}}),gg=oe(me,B(Li)),Ch=oe(gg,gg),Ih=he({Committed:{value:nr},Joined:{},Refused:{value:Gk},Handoff:{value:Xk},Pages:{value:b},Offers:{value:M(Vk,256)},Homes:{homes:M(
Ae,3),last:b},Attempt:{value:j},Seal:{value:B(Cs)},Among:{index:T,siblings:M(b,11)},Returns:{value:M(oe(b,j),2048)},Own:{value:M(oe(j,b),1024)},Current:{},Overloaded:{},Later:{value:rn},Preview:{value:E(
{header:nr,texts:Ch,members:j,inner:b,extensions:b})},Offsets:{value:M(j,256)}}),zt=vo({group:b,tenure:T,time:T,request:B(b),heads:M(Jr,2048),verdicts:M(Ih,258)},"request",b),Lh=E({opening:ag,slots:ct,
closing:M(b)}),_h=E({positions:E({start:j,end:j}),subtrees:M(b,106),last:he({Id:{value:b},Header:{value:nr}}),changes:M(Oo,9)}),Yk=E({span:Lh,skips:ct,purges:M(Lh)}),_s=2048,To=524288,wg=E({header:nr,
peaks:M(b),closing:M(b)}),Jk=E({head:B(E({header:nr,peaks:M(b),roots:Eo})),settings:ic,membership:M(Ts(tr),To),seal:B(Lh),known:B(wg),page:B(Yk),warrants:M(Cs),below_floor:B(E({commit:wg,roots:Eo}))}),
Zk=he({Roster:{value:M(Ts(tr),To)},Bans:{value:M(Ts(j),To)},Invites:{value:M(Ts(sc),To)},Channels:{value:M(Ts(ac),To)},Timeouts:{value:M(Ts(T),To)}}),Qk=he({Slots:{value:ct},Skip:{value:_h}}),e1=E({what:It(
"Group","DeletedGroup","User","Key"),reason:me}),Bh=he({Bytes:{retry_after_s:T},Length:{bytes_max:T},Circles:{most:T},Registrations:{retry_after_s:T}}),t1=he({Busy:{retry_after_ms:T},Unavailable:{},UnknownGroup:{},
NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:me},Stopped:{},Full:{},Blocked:{value:e1},OverQuota:{value:Bh},BadToken:{},Overtaken:{place:j},OlderCopy:{},HistoryLost:{},Unsupported:{},
Later:{value:rn}}),Sc=E({server:_,nonce:rt}),n1=E({tenure:T,time:T,signature:be}),r1=he({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:Sc},CutOff:{},Overloaded:{value:n1},Congested:{},Later:{value:Ai(
64)}}),Ec=E({salt:rt,bytes:ct}),vc=ie(zt),Oc=he({Chain:{value:Vt},Verdicts:{value:vc},Snapshot:{statement:vc,streams:M(Jk,_s)},Listing:{statement:vc,header:nr,roots:Eo,through:b,rows:Zk},Tail:{statement:vc,
steps:M(Qk,16384),warrants:M(Cs)},Renew:{},Done:{},Problem:{value:t1},Status:{value:r1},Offers:{},Attested:{value:ie(Sc)},Parcel:{value:Ec},Vouch:Oi,Branches:{chain:Vt,rivals:M(Vt,4)},Vault:{value:uc},
Lag:{lag_s:B(T),witness:B(_),is_signed_ahead:pe},Markers:{value:fc},Later:{value:rn},PushKey:{value:ct},Card:{value:ie(Lo)}}),yg=E({header:nr,peaks:M(b),start:j,before:M(b),ids:M(b,4096),closing:M(b)});var Ac=E({user:_,home:_,group:b,known:T,tenure:T,last:B(b),hints:M(Ae),certificate:B(sn)}),Mc=E({user:_,home:_,handle:me,certificate:B(sn),place:j}),s1=he({Named:{},Rescue:{},Newest:{value:B(Ae)},Kept:{
rival_loss:T},RescueAhead:{}}),Tc=E({group:b,tenure:T,record:B(b),nonce:rt,entries:M(_t),home:B(Ae),proof:B(yh),sealed:B(E({from:_,parcel:Ec})),extensions:Er}),o1=he({From:{start:j,count:T},Before:{end:j,
count:T},MessagesFrom:{start:j,end:j,count:T},MessagesBefore:{start:j,end:j,count:T}}),Ph=E({stream:b,known:B(j),window:o1}),Rc=It("Full","Messages","Heads"),i1=It("Roster","Bans","Invites","Channels",
"Timeouts"),a1=he({Open:{joins:M(_t),wants:M(Ph),tail:B(Rc),home:B(Ae),channels:M(oe(b,Rc)),proof:B(yh)},Read:{value:Ph},List:{stream:b,map:i1,from:b,rows:T},HandOff:{order:ie(Mo),target:Ae,attempt:B(
j)},Heads:{},Offers:{after:b},Homes:{},Seal:{stream:b,tenure:T,shown:B(ie(zt))},Own:{stream:b,from:j},Members:{want:Ph,users:M(_)},Check:{held:b,channels:M(b)},Later:{value:rn},Preview:{value:og},Withdraw:{
value:M(_t)}}),Bs=E({group:b,tenure:T,record:B(b),user:_,via:B(_),nonce:rt,expires:T,operation:a1,certificate:B(sn),extensions:Er}),c1=he({Submit:{value:Tc},Ask:{ask:ie(Bs),secret:rt}}),Lc=E({server:_,
group:b,chain:Vt}),l1=E({heads:M(Jr),homes:M(Ae),statements:M(ie(zt))}),Nh=E({server:_,group:b,records:M(St),attempt:j,terms:B(l1)}),Hh=E({server:_,group:b,tenure:T,parcel:B(Ec),member:B(_)}),xg=E({certificate:sn,
signature:be}),f1=E({ask:Bs,heads:ie(zt),streams:M(b),offers:B(b)}),Uh=E({user:_,home:_,endpoint:me,watches:M(f1),certificate:B(sn)}),Cc=he({Chain:{group:b,known:T,last:B(b)},Lookup:{value:ie(Ac)},Submit:{
value:Tc},Ask:{value:ie(Bs)},Register:{value:ie(Mc)},Found:{value:ie(Ao)},Witness:{group:b,chain:Vt,statement:B(ie(zt))},ViaHome:{lookup:ie(Ac),request:c1,time_left_ms:T,chain:B(Vt)},Attest:{value:rt},
Reached:{value:ie(Sc)},Endorse:{value:ie(Lc)},Mandate:{value:ie(Nh)},Deliver:{value:ie(Hh)},Tell:Oi,Vouch:Oi,Compare:{group:b,chain:B(Vt)},Reopen:{chain:Vt,order:ie(Ti),cosignature:B(xg),choice:s1,risks_fork:pe,
clock:T},Amend:{value:ie(Or)},Deposit:{value:ie(hc)},Recall:{value:ie(pc)},Unregister:{value:ie(mc)},Appoint:{amendment:ie(Or),hint:Ae},Lag:{word:ie(Lc),cosignature:B(xg),clock:T},RegisterWithToken:{registration:ie(
Mc),token:me},Relist:{value:ie(dc)},DismissRiskingFork:{value:ie(Or)},PushKey:{},WakeUp:{value:ie(Uh)},Card:{}});var Ps=ie(zt),Dh=E({salt:rt,signatures:M(be)}),Zr=he({Fork:{group:b,records:M(St),first:Ps,second:Ps},BeyondSeal:{group:b,records:M(St),statement:Ps,seal:_t},Branches:{group:b,records:M(St),first:St,second:St},
OtherPast:{group:b,records:M(St),first:Ps,second:Ps,past:yg},Rollback:{group:b,records:M(St),first:Ps,second:Ps,ask:Bs,precedents:Dh}});var Ic=1,_c=16,vg=E({witness:_,time:T,root:b}),u1=E({witness:_,time:T,record:b,path:M(b,24),signature:be}),bg=E({witnesses:M(_,_c),held:B(oe(T,j))}),kg=E({vouches:M(u1,_c),chain:B(Vt)});var Mr=globalThis.process?.getBuiltinModule?.("node:crypto");var Bi=new Ei;function X(n,e){return t=>(Bi.clear(),Bi.number(1,n),e.write(Bi,t),Mr?.hash?.("sha256",Bi.finish())??Ve(xc(Bi.finish())))}var Pi=oe(b,b),v={entry:X(1,Ms(E({group:b,stream:b}),xh)),signedEntry:X(
2,oe(b,be)),salt:X(3,rt),author:X(4,Pi),commit:X(5,nr),treeNode:X(6,Pi),treeRoot:X(7,Pi),mapPath:X(8,_),mapLeaf:n=>X(9,oe(_,n)),mapBranch:X(10,Pi),settings:X(11,ic),state:g1,circle:X(13,b),channel:X(13,
oe(b,b)),offers:X(13,M(E({circle:b,maker:b,expires:T}))),admission:X(14,E({group:b,stream:b,user:_})),pass:X(110,E({group:b,stream:b,user:_,until:T})),preview:X(111,Ch),record:X(15,St),charter:X(16,Ao),
founding:X(17,oe(ie(Ao),_)),order:X(18,Mo),succession:X(19,cc),release:X(20,ie(cc)),ownerChange:X(21,Ro),card:X(22,Lo),statement:w1,flatStatement:X(23,zt),ask:X(24,Bs),submit:X(25,Tc),parcelKey:X(31,E(
{use:me,shared:b,receiver:_,salt:rt})),lookup:X(26,Ac),registration:X(27,Mc),link:X(28,ct),witness:X(30,ie(Ro)),nonce:X(32,rt),pages:X(33,M(B(E({start:j,count:j,withheld:M(oe(j,j)),skipped:M(oe(j,j))})))),
endorsement:X(35,Lc),mandate:X(36,Nh),delivery:X(37,Hh),head:X(80,Jr),heads:X(81,vo({group:b,tenure:T,time:T,request:B(b),root:b,verdicts:M(Ih)},"request",b)),text:X(82,oe(rt,me)),heldHeads:X(84,M(b)),
precedents:X(85,Dh),appointment:X(90,oe(_,_)),certificate:X(91,E({user:_,number:T,key:_})),recoverySeed:X(92,rt),signingSeed:X(93,oe(rt,T)),sealingKey:X(94,b),deposit:X(95,hc),recall:X(96,pc),relisting:X(
98,dc),vaultList:X(99,tg),residence:X(100,E({user:_,serial:j,home:B(Ae)})),binding:X(101,Ci),homeProof:X(102,oe(B(Ae),b)),namerSeed:X(103,rt),boundSeed:X(93,oe(oe(rt,T),pe)),unregistration:X(97,mc),wakeUp:X(
130,Uh),crowd:X(120,E({salt:vn(8),group:B(b),is_joining:pe})),vouch:X(50,vg),vouchLeaf:X(51,b),vouchNode:X(52,Pi),lossOrder:X(60,Ti),loss:X(61,mh),amendment:X(62,Or),consent:X(63,ie(Or)),entrustment:X(
65,Mo),amendmentWitness:X(64,oe(ie(Or),B(be)))},h1=X(12,Mi),Sg=Ms(Mi,E({channels:b,citation:j})),d1=X(12,Sg),p1=X(12,Ms(Sg,E({timeouts:b}))),Eg=E({inner:b,members:j,extensions:b}),m1=X(12,Eg),Fh=X(12,
Ms(Eg,E({preview:b})));function g1(n){let e=n.channels===ce&&n.citation===0n,t=(n.timeouts!==ce?p1:e?h1:d1)(n);return n.preview!==ce?Fh({...n,inner:t}):n.extensions===ce?t:m1({...n,inner:t})}function jh(n){
let e=[n.map(v.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((r,s,o)=>s%2?[]:[v.treeNode([r,o[s+1]??ce])]);return e}function w1(n){let{heads:e,verdicts:t}=n,[r,s]=[e[0],t.at(-1)];if(e.length>
1)return v.heads({...n,root:jh(e).at(-1)?.[0]??ce});if(!r||s?.kind!=="Among")return v.flatStatement(n);let o=(i,a,c)=>v.treeNode(s.index>>>c&1?[a,i]:[i,a]);return v.heads({...n,root:s.siblings.reduce(
o,v.head(r)),verdicts:t.slice(0,-1)})}function Pc(n,e,t=()=>{}){if(!Array.isArray(n))throw new TypeError(`"${e}" expected array, got type=${typeof n}`);for(let r=0;r<n.length;r++)t(n[r],`${e}[${r}]`);return n}var wt=(n,e,t)=>yn(n,e,t),Co=Sr;function Qr(n,e="object"){if(n===null||typeof n!="object"||Array.isArray(n)||ArrayBuffer.isView(n)||Object.prototype.toString.call(n)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof n}`);return n}var Og=(n,e)=>Object.prototype.hasOwnProperty.call(n,e);function qe(n,e){let t=n;if(Og(t,e))return n[e];if(e in t){for(let r=Object.
getPrototypeOf(t);r!==null;r=Object.getPrototypeOf(r))if(Og(r,e)){if(r===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Ns(n,e){if(typeof n!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof n}`);return n}var Mg=Ve,Kh=(...n)=>Rt(...n),Rg=n=>He(n),Ni=Qa,Hi=n=>yo(n),Bc=BigInt(0),Ag=BigInt(1),y1=n=>n?`"${n}" `:
"";function Sn(n,e=""){if(typeof n!="boolean")throw new TypeError(y1(e)+"expected boolean, got type="+typeof n);return n}function x1(n){if(typeof n=="bigint"){if(!es(n))throw new RangeError("positive \
bigint expected, got "+n)}else Co(n);return n}function Ui(n,e=""){if(typeof n!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof n)}if(!Number.isSafeInteger(n)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+n)}}function Lg(n){if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);return n===""?Bc:BigInt("0x"+n)}function Nc(n){return Lg(Ve(n))}function Dn(n){return Lg(Ve(Fn(yn(n)).reverse()))}
function qh(n,e){if(Sr(e),e===0)throw new Error("zero output length is invalid");n=x1(n);let t=e*2,r=n.toString(16);if(r.length>t)throw new RangeError("number is too large");return He(r.padStart(t,"0"))}
function ts(n,e){return qh(n,e).reverse()}function Fn(n){return Uint8Array.from(wt(n))}function es(n){return typeof n=="bigint"&&Bc<=n}function $h(n,e,t){return es(n)&&es(e)&&es(t)&&e<=n&&n<t}function Hs(n,e,t,r){if(!$h(e,t,r))throw new RangeError("expected valid "+n+": "+t+" <= n < "+r+
", got "+e)}function Wh(n){if(n<Bc)throw new Error("expected non-negative bigint, got "+n);return n===Bc?0:n.toString(2).length}var Tg=n=>(Co(n,"n"),(Ag<<BigInt(n))-Ag);function En(n,e={},t={},r="object"){Qr(n,r),Qr(e,"fields"),Qr(t,"optFields");function s(i,a,c){let l=r==="object"?`param "${String(i)}"`:`"${r}.${String(i)}"`,f;if(!c&&a==="function")f=n[i];else try{f=
qe(n,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var Lt=BigInt(0),st=BigInt(1),Us=BigInt(2),_g=BigInt(3),Gh=BigInt(4),Bg=BigInt(5),v1=BigInt(7),Pg=BigInt(8),b1=BigInt(9),k1=BigInt(15),Ng=BigInt(16),S1=BigInt("0x10000000000000000");function Ye(n,e){if(e<=
Lt)throw new Error("mod: expected positive modulus, got "+e);let t=n%e;return t>=Lt?t:e+t}function E1(n,e,t){if(t<=st)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<Lt)throw new Error("invalid exponent, negatives unsupported");if(e===Lt)return st;if(e===st)return n;let r=n%t;if(r<Lt&&(r+=t),e<S1){let a=st;for(;e>
Lt;)e&st&&(a=a*r%t),r=r*r%t,e>>=st;return a}let s=[];for(;e>Lt;)s.push(Number(e&k1)),e>>=Gh;let o=new Array(16);o[0]=st,o[1]=r;for(let a=2;a<16;a++)o[a]=o[a-1]*r%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function On(n,e,t){if(t<=st)throw new Error("pow2: expected modulus > 1, got "+t);if(e<Lt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let r=n;for(;e-- >Lt;)r*=r,r%=t;return r}function Cg(n,e){if(n===Lt)throw new Error("invert: expected non-zero number");if(e<=st)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ye(n,e),r=e,s=Lt,o=st;for(;t!==Lt;){let a=r/t,c=r-t*a,l=s-o*a;r=t,t=c,s=o,o=l}if(r!==st)throw new Error("invert: does not exist");return Ye(s,e)}function Vh(n,e,t){let r=n;if(!r.eql(r.sqr(e),t))throw new Error("Cannot find square root")}function zh(n,e){if((n&st)===Lt)throw new Error(e+": expected odd modulus, got "+n)}function Hg(n,e){let t=n,
r=(t.ORDER+st)/Gh,s=t.pow(e,r);return Vh(t,s,e),s}function O1(n,e){let t=n,r=(t.ORDER-Bg)/Pg,s=t.mul(e,Us),o=t.pow(s,r),i=t.mul(e,o),a=t.mul(t.mul(i,Us),o),c=t.mul(i,t.sub(a,t.ONE));return Vh(t,c,e),c}
function A1(n){let e=Dc(n),t=Ug(n),r=t(e,e.neg(e.ONE)),s=t(e,r),o=t(e,e.neg(r)),i=(n+v1)/Ng;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,r),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),w=l.cmov(f,u,g);return Vh(l,w,c),w})}function Ug(n){if(n<_g)throw new Error("sqrt is not defined for small field");zh(n,"tonelliShanks");let e=n-
st,t=0;for(;e%Us===Lt;)e/=Us,t++;let r=Us,s=Dc(n);for(;Di(s,r)===1;)if(r++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Hg;let o=s.pow(r,e),i=(e+st)/Us;return function(c,l){
let f=c;if(f.is0(l))return l;if(Di(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let w=st<<BigInt(u-m-1),x=f.pow(h,w);u=m,h=f.sqr(x),d=
f.mul(d,h),p=f.mul(p,x)}return p}}function M1(n){return zh(n,"Fp.sqrt"),n%Gh===_g?Hg:n%Pg===Bg?O1:n%Ng===b1?A1(n):Ug(n)}var Dg=(n,e)=>(Ye(n,e)&st)===st,R1=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Io(n){if(Qr(n,"field"),typeof n.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof n.
ORDER);Ui(n.BYTES,"BYTES"),Ui(n.BITS,"BITS");for(let e of R1)Ns(n[e],"field."+e);if(n.BYTES<1||n.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(n.ORDER<=st)throw new Error("invali\
d field: expected ORDER > 1, got "+n.ORDER);return n}function Uc(n,e,t=!1){Io(n),Pc(e,"nums"),Sn(t,"passZero");let r=n,s=new Array(e.length).fill(t?r.ZERO:void 0),o=e.reduce((a,c,l)=>r.is0(c)?a:(s[l]=a,r.mul(a,c)),r.ONE),i=r.inv(o);return e.reduceRight(
(a,c,l)=>r.is0(c)?a:(s[l]=r.mul(a,s[l]),r.mul(a,c)),i),s}function Di(n,e){Io(n);let t=n;zh(t.ORDER,"FpLegendre");let r=(t.ORDER-st)/Us,s=t.pow(e,r),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function L1(n,e){if(e!==void 0&&Co(e),n<=Lt)throw new Error("invalid n length: expected positive n, got "+n);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Wh(n);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let r=e!==void 0?e:t,s=Math.ceil(r/8);return{nBitLength:r,nByteLength:s}}var Ig=new WeakMap,
Hc=class{ORDER;BITS;BYTES;isLE;ZERO=Lt;ONE=st;_lengths;_mod;constructor(e,t={}){if(e<=st)throw new Error("invalid field: expected ORDER > 1, got "+e);let r;this.isLE=!1,En(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=qe(t,"BITS"),o=qe(t,"sqrt"),i=qe(t,"isLE"),a=qe(t,"allowedLengths"),c=qe(t,"modFromBytes");typeof s=="number"&&(r=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=L1(e,r);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return Ye(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return Lt<=e&&e<this.ORDER}is0(e){return e===Lt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&st)===st}neg(e){return Ye(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ye(e*e,this.ORDER)}add(e,t){return Ye(e+t,this.ORDER)}sub(e,t){return Ye(e-t,this.ORDER)}mul(e,t){return Ye(e*t,this.
ORDER)}pow(e,t){return E1(e,t,this.ORDER)}div(e,t){return Ye(e*Cg(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Cg(e,this.ORDER)}sqrt(e){
let t=Ig.get(this);return t||Ig.set(this,t=M1(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?ts(e,this.BYTES):qh(e,this.BYTES)}fromBytes(e,t=!1){wt(e),Sn(t,"skipValidation");let{_lengths:r,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(r){if(e.length<1||!r.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Dn(e):Nc(e);if(a&&(c=Ye(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Uc(this,e,!0)}cmov(e,t,r){return Sn(r,"condition"),r?t:e}};function Dc(n,e={}){return Object.freeze(Hc.prototype),new Hc(n,e)}var Jh=BigInt(0),Fi=BigInt(1),T1=BigInt(4),Xh=16,Fg=128,C1=5,jg=2**31;function ji(n){let e=n;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof n);Ns(e.fromAffine,
"Point.fromAffine"),Ns(e.fromBytes,"Point.fromBytes"),Ns(e.fromHex,"Point.fromHex"),Qr(e.BASE,"Point.BASE"),Qr(e.ZERO,"Point.ZERO"),Io(e.Fp),Io(e.Fn)}function qg(n,e){ji(n),$g(e,n);let t=Uc(n.Fp,e.map(
r=>r.Z));return e.map((r,s)=>n.fromAffine(r.toAffine(t[s])))}function I1(n,e,t=1){if(Co(n,"windowSize"),n<t||n>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+n)}function _1(n,e){
let t=n*(4*e+128);if(t>jg)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+jg/2**20+" MiB")}function B1(n,e){if(n!==void 0){Ns(n,"randomBytes");try{let t=n(
e);if(!Ni(t)||t.length!==e)return}catch{return}return n}}function $g(n,e){Pc(n,"points"),n.forEach((t,r)=>{if(!(t instanceof e))throw new Error("invalid point at index "+r)})}function P1(n,e,t){if(!Array.
isArray(n))throw new Error("array of scalars expected");n.forEach((r,s)=>{if(!(t===void 0?e.isValid(r):es(r)&&r<t))throw new Error("invalid scalar at index "+s)})}var Wg=new WeakMap;function Yh(n){return Wg.
get(n)||1}function N1(n,e){let t=n.double(),r=[n];for(let s=1;s<e;s++)r.push(r[s-1].add(t));return r}function H1(n,e){let t=2**e,r=t/2,s=BigInt(t-1),o=[];for(;n>Jh;){let i=0;n&Fi&&(i=Number(n&s),i>=r&&
(i-=t),n-=BigInt(i)),o.push(i),n>>=Fi}return o}function U1(n,e,t){let r=2**e,s=r/2,o=BigInt(r-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(n&o);n>>=i,l>s&&(l-=r,n+=Fi),a.push(l)}if(n!==Jh)throw new Error(
"invalid wnaf");return a}function D1(n,e,t){let r=0;for(let o of t)r=Math.max(r,o.length);let s=n;for(let o=r-1;o>=0;o--){o!==r-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Fc=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){ji(e),this.randomBytes=B1(t,Xh),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,r){let s=Math.ceil(r/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:r,windows:s,comp:i}}wnafCachedCT(e,t){let{W:r,windows:s,comp:o}=e,i=2**(r-1),a=U1(t,r,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,r,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
r);return i||(i=this.buildWnafTable(t,e,r),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!$h(t,Fi,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,r,s){let o=Yh(e);return o===
1?this.fixedWindowCT(e,t,r):this.wnafCachedCT(this.getWnafPrecomputes(o,e,r,s),t)}mulCT(e,t,r){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,r)}mulCTBlinded(e,t,r){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Fg,o=this.randomBytes(Xh);if(!Ni(o)||o.length!==Xh)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Nc(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,r)}fixedWindowCT(e,t,r){let s=C1,o=1<<s,i=Tg(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(r/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Fi?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,r,s){return this.shouldBlind(e,r)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,r){if(this.assertPoint(e),!es(t))throw new Error("invalid scalar");
let s=Yh(e);if(s===1||t>=this.Point.Fn.ORDER)return F1(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,r);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),I1(t,
this.bits);let r=Math.ceil((this.bits+Fg)/t)+1;_1(r*2**(t-1),this.Point.Fp.BYTES),Wg.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Yh(e)!==1}};function F1(n,e,t,r=!1){if(ji(n),$g(e,n),
Sn(r,"allowOversized"),P1(t,n.Fn,r?n.Fn.ORDER**T1:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>N1(i,4)),o=t.map(i=>H1(i,4));return D1(
n.ZERO,s,o)}function Kg(n,e,t){if(e){if(e.ORDER!==n)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Io(e),e}else return Dc(n,{isLE:t})}function Gg(n,e,t={},r){if(n!=="weierstrass"&&n!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(r===void 0&&(r=n==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${n} CURVE object`);En(t);let s=n==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=qe(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(es(l)&&l!==Jh))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Kg(o.p,qe(t,"Fp"),r),a=Kg(o.n,qe(t,"Fn"),r);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function jc(n,e){return function(r){let s=n(r);return{secretKey:s,publicKey:e(s)}}}var Kc=BigInt(0),Ki=BigInt(1),qc=BigInt(2),j1=BigInt(4),Vg=BigInt(8);function K1(n,e,t,r){let s=n.sqr(t),o=n.sqr(r),i=n.add(n.mul(e.a,s),o),a=n.add(n.ONE,n.mul(e.d,n.mul(s,o)));return n.eql(i,a)}function zg(n,e={}){
En(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,r=Gg("edwards",n,t,qe(t,"FpFnLE")),{Fp:s,Fn:o}=r,i=r.CURVE,{h:a}=i;if(Di(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Di(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");En(t,{},{uvRatio:"function",randomBytes:"function"});let c=qe(t,"r\
andomBytes")??Hi,l=qe(t,"uvRatio"),f=qc<<BigInt(s.BYTES*8)-Ki;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>Ki)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,O)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,O))}}catch{
return{isValid:!1,value:Kc}}}:l;if(!K1(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,O,A=!1){
let L=A?Ki:Kc;return Hs("coordinate "+k,O,L,s.ORDER),O}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(O,A,L,q){this.X=p("x",O),this.Y=p("y",A),this.Z=p("z",L,!0),this.T=p("t",q),Object.freeze(this)}static CURVE(){return i}static fromAffine(O){
if(O instanceof g)throw new Error("extended point not allowed");let{x:A,y:L}=O||{};return p("x",A),p("y",L),new g(A,L,s.ONE,s.mul(A,L))}static fromBytes(O,A=!1){let L=s.BYTES,{a:q,d:C}=i;O=Fn(wt(O,L,"\
point")),Sn(A,"zip215");let U=Fn(O),H=O[L-1];U[L-1]=H&-129;let I=Dn(U),te=A?f:s.ORDER;Hs("point.y",I,Kc,te);let ne=s.sqr(I),K=s.sub(ne,s.ONE),V=s.sub(s.mulN(C,ne),q),{isValid:R,value:D}=h(K,V);if(!R)throw new RangeError(
"bad point: invalid y coordinate");let W=u(D),G=(H&128)!==0;if(!A&&s.is0(D)&&G)throw new RangeError("bad point: x=0 and x_0=1");return G!==W&&(D=s.neg(D)),g.fromAffine({x:D,y:A?s.create(I):I})}static fromHex(O,A=!1){
return g.fromBytes(Rg(O),A)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(O=6,A=!0){return Sn(A,"isLazy"),x.setWindowSize(this,O),A||this.multiply(qc),this}assertValidity(){
let O=this,{a:A,d:L}=i;if(O.is0())throw new RangeError("bad point: ZERO");let{X:q,Y:C,Z:U,T:H}=O,I=s.sqr(q),te=s.sqr(C),ne=s.sqr(U),K=s.sqr(ne),V=s.mul(I,A),R=s.mul(s.add(V,te),ne),D=s.add(K,s.mul(L,s.
mul(I,te)));if(!s.eql(R,D))throw new RangeError("bad point: equation left != right (1)");let W=s.mul(q,C),G=s.mul(U,H);if(!s.eql(W,G))throw new RangeError("bad point: equation left != right (2)")}equals(O){
m(O);let{X:A,Y:L,Z:q}=this,{X:C,Y:U,Z:H}=O,I=s.mul(A,H),te=s.mul(C,q),ne=s.mul(L,H),K=s.mul(U,q);return s.eql(I,te)&&s.eql(ne,K)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:O,Y:A,Z:L}=this,q=s.sqr(O),C=s.sqr(A),U=s.mul(s.sqr(L),qc),H=d(q),I=s.addN(O,A),te=s.sub(s.subN(s.sqr(I),q),C),ne=s.addN(H,C),K=s.subN(ne,U),V=s.subN(H,C),R=s.mul(
te,K),D=s.mul(ne,V),W=s.mul(te,V),G=s.mul(K,ne);return new g(R,D,G,W)}add(O){m(O);let{d:A}=i,{X:L,Y:q,Z:C,T:U}=this,{X:H,Y:I,Z:te,T:ne}=O,K=s.mul(L,H),V=s.mul(q,I),R=s.mul(s.mulN(U,A),ne),D=s.mul(C,te),
W=s.sub(s.subN(s.mulN(s.addN(L,q),s.addN(H,I)),K),V),G=s.subN(D,R),ae=s.addN(D,R),ue=s.sub(V,d(K)),le=s.mul(W,G),Oe=s.mul(ae,ue),Ie=s.mul(W,ue),at=s.mul(G,ae);return new g(le,Oe,at,Ie)}subtract(O){return m(
O),this.add(O.negate())}multiply(O){if(!o.isValidNot0(O))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:A,f:L}=x.mulSecret(this,O,a,w);return w([A,L])[0]}multiplyUnsafe(O){if(!o.
isValid(O))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return O===Kc?g.ZERO:this.is0()||O===Ki?this:x.mulUnsafe(this,O,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return x.mulUnsafe(this,i.n).is0()}toAffine(O){let A=this,L=O;if(L!=null&&typeof L!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof L);let{X:q,Y:C,Z:U}=A,H=A.is0();L==null&&
(L=H?s.create(Vg):s.inv(U));let I=s.mul(q,L),te=s.mul(C,L),ne=s.mul(U,L);if(H)return{x:s.ZERO,y:s.ONE};if(!s.eql(ne,s.ONE))throw new Error("invZ was invalid");return{x:I,y:te}}clearCofactor(){return a===
Ki?this:a===qc?this.double():a===j1?this.double().double():a===Vg?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:O,y:A}=this.toAffine(),L=s.toBytes(A);return L[L.length-1]|=u(O)?
128:0,L}toHex(){return Mg(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=k=>qg(g,k),x=new Fc(g,c);return x.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function Xg(n,e,t={}){if(ji(n),typeof e!="function")throw new Error('"hash" function param is required');let r=e,s=t;En(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=qe(s,"prehash"),{BASE:i,Fp:a,Fn:c}=n;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=r.outputLen,f=2*a.BYTES;if(l!==void 0&&(Ui(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=qe(s,"randomBytes")??Hi,h=qe(s,"toMontgomery"),
d=qe(s,"toMontgomerySecret"),p=qe(s,"adjustScalarBytes"),m=p===void 0?R=>R:p,g=qe(s,"domain"),w=g===void 0?(R,D,W)=>{if(Sn(W,"phflag"),D.length||W)throw new Error("Contexts/pre-hash are not supported");
return R}:g;function x(R){return c.create(Dn(R))}function k(R){let D=I.secretKey;wt(R,I.secretKey,"secretKey");let W=wt(r(R),2*D,"hashedSecretKey"),G=m(W.slice(0,D)),ae=W.slice(D,2*D),ue=x(G);return{head:G,
prefix:ae,scalar:ue}}function O(R){let{head:D,prefix:W,scalar:G}=k(R),ae=i.multiply(G),ue=ae.toBytes();return{head:D,prefix:W,scalar:G,point:ae,pointBytes:ue}}function A(R){return O(R).pointBytes}function L(R=Uint8Array.
of(),...D){let W=Kh(...D);return x(r(w(W,wt(R,void 0,"context"),!!o)))}function q(R,D,W={}){En(W,{},{},"options"),R=Fn(wt(R,void 0,"message"));let G=qe(W,"context");G!==void 0&&(G=Fn(wt(G,void 0,"cont\
ext"))),o&&(R=o(R));let{prefix:ae,scalar:ue,pointBytes:le}=O(D),Oe=L(G,ae,R),Ie=i.multiply(Oe).toBytes(),at=L(G,Ie,le,R),Ke=c.create(Oe+at*ue);if(!c.isValid(Ke))throw new Error("sign failed: invalid s");
let Qe=Kh(Ie,c.toBytes(Ke));return wt(Qe,I.signature,"result")}let C={zip215:qe(s,"zip215")};function U(R,D,W,G=C){En(G);let ae=qe(G,"context"),ue=qe(G,"zip215"),le=ue===void 0?!!C.zip215:ue,Oe=I.signature;
R=Fn(wt(R,Oe,"signature")),D=wt(D,void 0,"message"),W=Fn(wt(W,I.publicKey,"publicKey")),le!==void 0&&Sn(le,"zip215"),w(Uint8Array.of(),ae===void 0?Uint8Array.of():wt(ae,void 0,"context"),!!o),o&&(D=o(
D));let Ie=Oe/2,at=R.subarray(0,Ie),Ke=Dn(R.subarray(Ie,Oe)),Qe,Ge,lt;try{Qe=n.fromBytes(W,le),Ge=n.fromBytes(at,le),lt=i.multiplyUnsafe(Ke)}catch{return!1}if(!le&&Qe.isSmallOrder())return!1;let Dt=L(
ae,at,W,D);return Ge.add(Qe.multiplyUnsafe(Dt)).subtract(lt).clearCofactor().is0()}let H=a.BYTES,I={secretKey:H,publicKey:H,signature:2*H,seed:H};function te(R){return R=R===void 0?u(I.seed):R,wt(R,I.
seed,"seed")}function ne(R){return Ni(R)&&R.length===I.secretKey}function K(R,D){D!==void 0&&Sn(D,"zip215");try{return!!n.fromBytes(R,D===void 0?C.zip215:D)}catch{return!1}}let V={getExtendedPublicKey:O,
randomSecretKey:te,isValidSecretKey:ne,isValidPublicKey:K,toMontgomery(R){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(n.fromBytes(R))},toMontgomerySecret(R){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(R)}};return Object.freeze(I),Object.freeze(V),Object.freeze({keygen:jc(te,A),getPublicKey:A,sign:q,verify:U,
utils:V,Point:n,lengths:I})}var Ds=BigInt(0),An=BigInt(1),$c=BigInt(2);function Yg(n,e){return n+e-(e>>An<<An)}function q1(n){let e=BigInt(6)*n;return(t,r,s)=>{let o=r+s,a=((e+s-r)*t+r)%n;return{x_2:a,x_3:o-a}}}function $1(n){En(n,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=n;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:qe(e,"randomBytes"),scalarMultBase:qe(e,"scalarMultBase")})}function Jg(n){let e=$1(n),{P:t,type:r,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=r==="x25519";if(!c&&r!=="x448")throw new Error("invalid type");let l=i===void 0?Hi:i,f=c?255:448,u=q1(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?$c**
BigInt(254):$c**BigInt(447),g=c?BigInt(8)*($c**BigInt(251)-An):BigInt(4)*($c**BigInt(445)-An),w=m+g+An,x=R=>Ye(R,t),k=O(d);function O(R){return ts(x(R),h)}function A(R){let D=Fn(wt(R,h,"uCoordinate"));
return c&&(D[31]&=127),x(Dn(D))}function L(R){return Dn(s(Fn(wt(R,h,"scalar"))))}let q=new Set(c?[Ds,An,t-An,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[Ds,An,t-An]);function C(R,D){let W=A(D);if(q.has(W))throw new Error("invalid private or public key received");let G=te(
W,L(R));if(G===Ds)throw new Error("invalid private or public key received");return O(G)}function U(R){if(a===void 0)return C(R,k);let D=L(R);Hs("scalar",D,m,w);let W=x(a(D));if(W===Ds)throw new Error(
"invalid private or public key received");return O(W)}let H=U,I=C;function te(R,D){Hs("u",R,Ds,t),Hs("scalar",D,m,w);let W=D,G=t+R,ae=An,ue=Ds,le=R,Oe=An,Ie=W^W>>An;for(let Qe=BigInt(f-1);Qe>=Ds;Qe--){
let Ge=Yg(t,Ie>>Qe);({x_2:ae,x_3:le}=u(Ge,ae,le)),{x_2:ue,x_3:Oe}=u(Ge,ue,Oe);let lt=ae+ue,Dt=x(lt*lt),kt=ae-ue,Xr=x(kt*kt),Os=Dt-Xr,uo=le+Oe,ho=le-Oe,po=x(ho*lt),mo=x(uo*kt),go=po+mo,wo=po-mo;le=x(go*
go),Oe=x(G*x(wo*wo)),ae=x(Dt*Xr),ue=x(Os*(Dt+x(p*Os)))}let at=Yg(t,W);({x_2:ae,x_3:le}=u(at,ae,le)),{x_2:ue,x_3:Oe}=u(at,ue,Oe);let Ke=o(ue);return x(ae*Ke)}let ne={secretKey:h,publicKey:h,seed:h},K=R=>(R=
R===void 0?l(h):R,wt(R,ne.seed,"seed"),R),V={randomSecretKey:K};return Object.freeze(ne),Object.freeze(V),Object.freeze({keygen:jc(K,H),getSharedSecret:I,getPublicKey:H,scalarMult:C,scalarMultBase:U,utils:V,
GuBytes:k.slice(),lengths:ne})}var Zg=BigInt(0),Zh=BigInt(1),Qg=BigInt(2),W1=BigInt(3),G1=BigInt(5),V1=BigInt(8),Wc=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),z1={p:Wc,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:V1,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function nw(n){let e=BigInt(
10),t=BigInt(20),r=BigInt(40),s=BigInt(80),o=Wc,a=n*n%o*n%o,c=On(a,Qg,o)*a%o,l=On(c,Zh,o)*n%o,f=On(l,G1,o)*l%o,u=On(f,e,o)*f%o,h=On(u,t,o)*u%o,d=On(h,r,o)*h%o,p=On(d,s,o)*d%o,m=On(p,s,o)*d%o,g=On(m,e,
o)*f%o;return{pow_p_5_8:On(g,Qg,o)*n%o,b2:a}}function Qh(n){return n[0]&=248,n[31]&=127,n[31]|=64,n}var ew=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function X1(n,e){
let t=Wc,r=Ye(e*e*e,t),s=Ye(r*r*e,t),o=nw(n*s).pow_p_5_8,i=Ye(n*r*o,t),a=Ye(e*i*i,t),c=i,l=Ye(i*ew,t),f=a===n,u=a===Ye(-n,t),h=a===Ye(-n*ew,t);return f&&(i=c),(u||h)&&(i=l),Dg(i,t)&&(i=Ye(-i,t)),{isValid:f||
u,value:i}}var qi=zg(z1,{uvRatio:X1}),tw=qi.Fp;function Y1(n){let{y:e}=n;return tw.toBytes(tw.div(Zh+e,Zh-e))}function J1(n){let e=qi.Fp.BYTES;return yn(n,e),Qh(Is(n.subarray(0,e))).slice(0,e)}function Z1(n){return Xg(qi,Is,Object.assign({adjustScalarBytes:Qh,toMontgomery:Y1,toMontgomerySecret:J1,zip215:!0},n))}var Rr=Z1({});var rw=(()=>{let n=Wc,e=t=>{let{pow_p_5_8:r,b2:s}=nw(t);return Ye(On(r,W1,n)*s,n)};return Jg({P:n,type:"x25519",powPminus2:e,adjustScalarBytes:Qh,scalarMultBase:t=>{let r=Ye(t,qi.Fn.ORDER);if(r===Zg)return Zg;
let s=qi.BASE.multiply(r);return Ye((s.Z+s.Y)*e(Ye(s.Z-s.Y,n)),n)}})})();var sw=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var ns=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};var{Point:ow}=Rr,{BASE:Gc,Fn:ed}=ow,Q1=`ec${"ff".repeat(30)}7f`,_o=n=>ed.create(Dn(n));function td(n){return Gc.multiply(_o(He(n))).add(ow.fromHex(Q1)).toHex()}function iw(n,e,t){let r=_o(He(n));for(let s=Gc.
multiply(r);;s=s.add(Gc),r+=1n){let o={base:s.toHex(),recovery:e,namer:t},i=Ve(ts(ed.create(r+_o(He(v.binding(o)))),32));if(td(i)[61]==="0")return{binding:o,scalar:i}}}function aw(n,e,t){for(let r=0;;r++){
let s=Is(Rt(n,ts(r,4))).subarray(0,32),o=_o(Is(Rt(s,t))),i=Gc.multiply(o).toBytes(),a=_o(Is(Rt(i,He(e),t)));if(a%2n===0n)return Rt(i,ts(ed.create(o+a*_o(n)),32))}}var e2=Zn("guildhall\0"),Lr="bound:",t2=He("302e020100300506032b657004220420");function cw(n){return`${n.slice(0,62)}${Number.parseInt(n.slice(62),16)&127}`.toLowerCase()}var n2=new Set([...sw,`ed${"f\
f".repeat(31)}`,`ee${"ff".repeat(31)}`].map(cw));function lw(n){return n2.has(cw(n))}function rd(n){return Rt(e2,He(n))}function Ft(n){return Ve(yo(n))}var et=class{#e;#t;#n;public;constructor(e=Ft(32)){
if(this.#n=e.includes(Lr),this.#e=yn(He(e.replace(Lr,"").trim()),32),this.#n){this.public=td(Ve(this.#e));return}let t=Rt(t2,this.#e);this.#t=Mr?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let r=this.#t?.
export({format:"jwk"}).x;this.public=Ve(r?Buffer.from(r,"base64url"):Rr.getPublicKey(this.#e))}exportSeed(){return(this.#n?Lr:"")+Ve(this.#e)}sign(e){let t=rd(e);return this.#n?Ve(aw(this.#e,this.public,
t)):Ve((this.#t&&Mr?.sign(null,t,this.#t))??Rr.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}},nd=new ns,r2=4096;function jn(n,e,t){if(lw(n))return!1;if(!Mr&&nd.has([n,e,t].join()))
return!0;let[r,s,o]=[He(n),rd(e),He(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(r).toString("base64url")});return Mr?.verify(null,s,{key:i(),format:"jwk"},o)?!0:Rr.verify(o,s,r,{zip215:!0})}catch{
return!1}}function on(n,e,{value:t,signature:r}){return[n,e(t),r]}function fw(n){let e=new Map,t=async([r,s,o])=>{let{subtle:i}=globalThis.crypto;e.has(r)||e.set(r,i.importKey("raw",He(r),"Ed25519",!1,
["verify"]));let a=await e.get(r);return!lw(r)&&i.verify("Ed25519",a,He(o),rd(s))};return Promise.all(n.map(r=>t(r).catch(()=>!1)))}async function Vc(n){let e=await fw(n);return n.every((t,r)=>e[r]||jn(
...t))}async function uw(n){let e=await fw(n);for(let[t,r]of n.entries())e[t]&&nd.set(r.join(),!0);nd.trim(r2)}function Bo(n,e,t){return jn(...on(n,e,t))}function Mn(n=[]){if(n.some(Qn))throw new ut}function s2(n){let e=n.kind==="Set"?n.value:n;return e.kind==="Later"?e.value:null}function Po(n){let[e,t]=[n&&s2(n.content),n?.annex.extensions??[]];return e?
[e,...t]:t}function zc({verdicts:n,extensions:e=[]}){return[...e,...n.flatMap(t=>t.kind==="Later"?[t.value]:[])]}function hw(n){let e=n.kind==="Status"?n.value:n;return e.kind==="Later"?e.value:null}function Bt({
value:{verdicts:n}}){let e=n.findIndex(({kind:t})=>t!=="Later");return e<0?[]:n.slice(e)}function sd(n){let e=n.kind==="Amendment"?n.amendment.value.change:null;return e?.kind==="Later"?[e.value]:[]}var S={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,passS:30*86400,timeoutS:30*86400,timeouts:16384,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,
records:1024,overruledBytes:16384,leftOrders:1024,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,
idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function tt(n,e){return n.length<=e&&Zn(n).length<=e}function No(n,e=So){let t=e===er?S.format1BodyBytes:S.bodyBytes;switch(n.kind){case"Message":return tt(
n.content_type,S.labelBytes)&&n.body.length<=t;case"Create":return tt(n.name,S.streamNameBytes)&&tt(n.profile.name,S.labelBytes);case"Join":return tt(n.profile.name,S.labelBytes);case"SetProfile":return tt(
n.value.name,S.labelBytes);case"SetName":return tt(n.value,S.labelBytes);case"Set":return o2(n.value);case"Channel":return n.value.kind==="Archive"||tt(n.value.name,S.streamNameBytes);case"Timeout":return n.
for_s<=S.timeoutS;case"Purge":return n.ranges.length<=S.purgeRanges;case"Missing":return n.ranges.length<=S.missingRanges;default:return!0}}function o2(n){switch(n.kind){case"Name":return tt(n.value,S.
streamNameBytes);case"Topic":return tt(n.value,S.valueBytes);case"Rule":return n.value.kind!=="SlowS"||n.value.value<=S.slowS;case"Key":return tt(n.name,S.labelBytes)&&(n.value?.length??0)<=S.valueBytes;default:
return!0}}function dw(n){let e=[...n].reduce((t,[r,s])=>t+Zn(r).length+s.length,0);return n.size<=S.keys&&e<=S.keysBytes}function Yc(n){if(n.kind==="Create")return[n.name,n.profile.name];if(n.kind==="Join")return[n.profile.name];if(n.kind==="SetProfile")return[n.value.name];if(n.kind==="SetName")return[n.value];if(n.kind===
"Channel")return n.value.kind==="Archive"?[]:[n.value.name];let e=n.kind==="Set"?n.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function i2(n,[e="",t=""]){if(n.kind==="Create")return{
...n,name:e,profile:{...n.profile,name:t}};if(n.kind==="Join")return{...n,profile:{...n.profile,name:e}};if(n.kind==="SetProfile")return{...n,value:{...n.value,name:e}};if(n.kind==="SetName")return{...n,
value:e};if(n.kind==="Channel"&&n.value.kind!=="Archive")return{...n,value:{...n.value,name:e}};let r=n.kind==="Set"?n.value:null;return r?.kind==="Name"||r?.kind==="Topic"?{kind:"Set",value:{...r,value:e}}:
n}function pw(n){return Yc(n).map(e=>e?{kind:"Salt",value:Ft(16)}:null)}var od=n=>n?.kind==="Hash";function Tr({annex:n}){return n.covers.some(od)}function mw({content:n,version:e}){return n.kind==="S\
et"&&n.value.kind==="Key"||e<ft&&Yc(n).some(Boolean)}function gw(n){let[{covers:e},t]=[n.annex,Tr(n)],r=n.version>=ft?Yc(n.content):[],s=(o,i)=>r[i]===""===(!o||t)&&(!o||od(o)===t);return r.length===e.
length&&e.every(s)}function Jc(n,e){return e.kind==="Salt"?["",{kind:"Hash",value:v.text([e.value,n])}]:[n,e]}function ww(n){if(!n.annex.covers.some(Boolean))return n;let[e,t]=[Yc(n.content),[...n.annex.
covers]];return e.forEach((r,s)=>{t[s]&&([e[s],t[s]]=Jc(r,t[s]))}),{...n,content:i2(n.content,e),annex:{...n.annex,covers:t}}}function Xc(n,e){if(!e)return[n,null];let[t,r]=Jc(n,e.cover);return[t,{...e,
cover:r}]}function Fs(n){let{role:e,joined:t,joined_at:r,floor:s,profile:o,demoted:i,naming:a,keys:c,extensions:l}=n,[f,u]=Xc(o.name,a),h={role:e,joined:t,joined_at:r,floor:s,profile:{name:f,home:o.home},
demoted:i,naming:u,keys:c};return l?{...h,extensions:l}:h}function yw(n){let[e,t]=Xc(n.name,n.naming);return{...n,name:e,naming:t}}function Zc(n){let[e,t]=Xc(n.name,n.namings[0]),[r,s]=Xc(n.topic,n.namings[1]);
return v.settings({...n,name:e,topic:r,namings:[t,s]})}function rs(...n){return!n.some(e=>od(e?.cover))}function Ho(n){return n.kind==="Retract"?[n.position]:(n.kind==="Purge"||n.kind==="Missing"?n.ranges:
[]).filter(({start:t,end:r})=>r===t+1n).map(({start:t})=>t)}function an(n,e,t){let r=t.content.kind==="Create"&&e!==n;return v.entry({group:n,stream:r?ce:e,...ww(t)})}function Cr(n,e){let t=v.circle(an(n,ce,e));return e.version<ft||e.content.kind!=="Create"?t:
ld(t,e.content.history)}function xw(n,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:Pm(v.channel([n,Tt(e)]),t.history)}function vw(n,{stream:e,entry:t}){
return v.signedEntry([an(n,e,t),t.signature])}function Tt(n){return v.author([n.author,v.salt(n.salt)])}var $i=2**32-1;function cn({kind:n}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(n)}function a2(n){return cn(n)?+(n.kind!=="Join"&&n.kind!=="Accept"):null}function ln(n){return n.kind==="Set"&&n.value.kind==="History"&&n.value.value==="SinceJoin"}function Qc(n){return Ft(
8)+Ve(re(j,n))}function bw({version:n,content:e,salt:t}){return n>=ft&&ln(e)?Te(j,He(t.slice(16))):0n}function Uo(n,e,t,r,s,o={...Ii,turn:a2(r)},i=Ft(16)){let a={version:So,author:n.public,salt:i,deadline:s,
content:r,annex:{...o,covers:pw(r)}};return{stream:t,entry:{...a,signature:n.sign(an(e,t,a))}}}function rr({kind:n}){return n==="Message"||n==="Seal"?n:["Retract","Purge","Expire","Missing"].includes(
n)?"Purge":"State"}function Wi({kind:n}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Jump","Certify","CertifyAtHome","Rehome","Standby","Missing","BeginChannel"].
includes(n)}function kw({kind:n}){return n==="Create"||n==="Join"||n==="SetProfile"||n==="SetHome"}function ad(n){return n.kind==="SetProfile"?n.value.home:n.kind==="SetHome"?n.value:n.kind==="Create"||
n.kind==="Join"?n.profile.home:null}function el(n){return n.content.kind==="Close"?n.content.value.user:sr(n)}function sr({author:n,content:e}){return e.kind==="Leave"?n:e.kind==="Kick"||e.kind==="Ban"||
e.kind==="Removal"?e.user:null}function c2(n){let{version:e,content:t,annex:r}=n,{kind:s}=t;return e<Rs&&Po(n).length>0||r.pass!==null&&(e<Rs||s!=="Join")?!1:["Channel","BeginChannel","Timeout","KeepI\
nvite","Jump"].includes(s)?e>=Rs:r.turn===null&&e>=ft&&cn(t)||e<ft&&["Home","SetName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(s)||e<=ft&&s===
"Rehome"||e<ft&&s==="Set"&&t.value.kind==="Rule"?!1:!(e===er?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(s)}function l2({version:n,content:e,annex:{signer:t}}){return t.kind==="Fi\
rst"?!0:n<ft||Wi(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function cd(n){return n.length>0&&n.every(({start:e,end:t},r)=>e<t&&e>=(n[r-1]?.end??0n))}function Sw(n,e,t){
let{content:r,deadline:s}=e;if(!c2(e)||!gw(e)||!l2(e)||!No(r,e.version)||s<t.time||s>t.time+S.deadlineS)return!1;let{pass:o}=e.annex;return o!==null&&(o<s||o>s+S.passS)?!1:r.kind==="BeginChannel"?t.position===
0n&&Jn(t.stream)===r.value:r.kind==="Channel"?t.stream===n:z(t.stream)&&!Nm(r)?!1:r.kind==="Purge"||r.kind==="Missing"?cd(r.ranges):r.kind==="Create"?t.position===0n&&(t.stream===n||t.stream===Cr(n,e)):
r.kind!=="Add"||t.stream!==n}var id="676833";function ld(n,e){return`${n.slice(0,-8)}${id}${e==="Full"?"01":"00"}`}function tl(n){return n.endsWith(`${id}00`)?"SinceJoin":n.endsWith(`${id}01`)?"Full":
null}function Ew(n,e,t){let r=s=>BigInt(`0x${s.slice(0,16)}`);return n.slice(0,16)+(r(v.mapPath(e))^r(t)).toString(16).padStart(16,"0")}var Ow="/v1/client",nl=class extends Error{},Do=class extends Error{constructor(){super("the server has too many callers")}};function f2(n){let{value:e,additions:t}=Km(Oc,n),r=t.get(Ic);try{return r?{
...e,staples:Te(kg,r)}:e}catch{return e}}async function*Aw(n,e){let t=[],r=0,s=null;for await(let o of n){if(e?.(o.length),t.push(o),r+=o.length,r<(s??4))continue;let i=new xn(u2(t,r));for(;i.left>=(s??
4);)if(s===null)s=i.number(4),y(s<=S.frameBytes,"Malformed");else{let a=f2(i.take(s)),c=hw(a);if(!c)yield a;else if(Qn(c))throw new ut(!1);s=null}r=i.left,t=[i.take(r)]}if(s!==null||r>0)throw new Error(
"the response ended inside a frame")}function u2(n,e){let t=new Uint8Array(e),r=0;for(let s of n)t.set(s,r),r+=s.length;return t}var se=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},nt=class extends Error{wasHeard;constructor(e,t,r=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=r}},or=class extends Error{constructor(){super("its chain is older than the one asked for")}},h2={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days or by members who are, remove or time out over 32 such members a day, or remove the owner of a circle that you are in",InvitePaused:"\
the invite is paused; try again later, or ask a moderator",InviteBusy:"the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; rest\
ore this device from the phrase, and give it",Later:"the group's authority refused, for a reason that this program does not know; upgrade it to see that",Archived:"the channel is archived",Inherited:"\
a moderator removed this circle's owner, so for 30 days nobody can set its retention, purge over 1,024 positions at once, or purge what is older than 7 days",Locked:"the group is locked down, so only \
its moderators can post, invite or add anything",TimedOut:"a moderator has timed you out; you can still read, retract and leave until it ends",PassInvalid:"the pass is not valid: it is for another key\
, is used, has expired, or ends over 30 days from now",NoPreview:"the link works, but the group's owner shows nothing before a join",Withdrawn:"the entry was withdrawn when a block or a quota had turn\
ed it away; sign it again",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},N=class extends Error{refusal;name="Refused";constructor(e){super(
h2[e]??`the group's authority refused: ${e}`),this.refusal=e}},ir=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}},
fn=class extends Error{name="LostRemovals";constructor(){super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first")}};function Ln(n,e){if(e==="No\
tMember")return new ir;let t=new N(e);return e==="DeadlinePassed"||e==="Unsettled"?new Kt([n],t):t}var Ce=class extends Error{problem;name="Declined";constructor(e){super(`the server declined: ${e.kind}${e.
kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},d2={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted this group",User:"\
blocked your key",Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},Pt=class extends Ce{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),
this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${d2[e.what]}${t}`}};function p2(n){switch(n.kind){case"Bytes":return`you hav\
e written all that you may in this group, and have room in ${n.retry_after_s} s`;case"Length":return`you may write at most ${n.bytes_max} bytes at once in this group`;case"Circles":return`you own as m\
any circles as you may in this group, which is ${n.most}`;case"Registrations":return`your address has registered too often, and may again in ${n.retry_after_s} s`}}var yt=class extends Ce{quota;name="\
OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=p2(e)}},Rn=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}\
, and this program version ${Ri}; `+(e<Ri?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},m2=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function jo(n){if(n.kind==="Blocked")return new Pt(n.value);if(n.kind==="OverQuota")return new yt(n.value);let e=n.kind==="BadRequest"&&m2.exec(n.value)?.[2];return e?new Rn(Number(e)):new Ce(n)}var Xt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Yt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},Kt=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},ar=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},ze=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Ir=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Gi=class extends Error{name="Late";constructor(){super("the server was too slow with the group's commits")}},Fo=class extends Error{name="Withheld";constructor(){super("the server held ba\
ck commits that the group's authority had signed")}};function jt(n){return n.map(({cause:e})=>e)}function ot(n,e){return n instanceof Ce&&n.problem.kind===e}function rl(n){let[e]=jt(n),t=r=>[Ee,Fo,Ir].
some(s=>r instanceof s)||r instanceof N&&r.refusal==="WrongHome";return jt(n).some(t)?"Lied":e instanceof Ce&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:jt(n).some(r=>r instanceof Do)?"Cr\
owded":e instanceof or||e instanceof Gi||ot(e,"UnknownGroup")?"Behind":jt(n).some(r=>r instanceof ut)||e instanceof Rn||e instanceof Ce&&!ot(e,"Unavailable")?"Declined":n.some(r=>r instanceof nt&&r.wasHeard)?
"Unavailable":"Unreachable"}function js(n,e=[]){if(jt(e).some(r=>ot(r,"Stopped")))return new Yt;if(jt(e).some(r=>ot(r,"Full")))return new Xt;let t=jt(e).find(r=>r instanceof Pt||r instanceof yt);return jt(
e).some(r=>r instanceof ut)||jt(n).some(fd)?new ut:t??ud(n)??new se(n)}function fd(n){return n instanceof ut&&n.isCertain}function ud(n){let e=jt(n).filter(t=>!ot(t,"UnknownGroup"));return e.every(t=>t instanceof
Rn)?e.at(-1):void 0}async function hd(n,e,t){let r=await n.sign(n.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await n.submit([r]);if(typeof s=="string")throw Ln(r,s);return xw(n.id,r.entry)}function dd(n,e,t){
return n.write(n.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function pd(n,e,t=!0){return n.write(n.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function Vi(n){
let e=[];for await(let t of n.list(n.id,"Channels"))y(e.push(t)<=S.channels,"Rows");return new Map(e.sort(([,t],[,r])=>Number(t.created-r.created)))}function sl(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var ol=n=>n?`"${n}" `:"";function md(n,e=""){if(typeof n!=
"boolean")throw new TypeError(ol(e)+"expected boolean, got type="+typeof n);return n}function il(n,e=""){if(typeof n!="number")throw new TypeError(ol(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(
n)||n<0)throw new RangeError(ol(e)+"expected integer >= 0, got "+n);return n}function Nt(n,e,t=""){if(sl(n)&&(e===void 0||n.length===e))return n;e!==void 0&&il(e,"length");let r=sl(n),s=e!==void 0?` o\
f length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=ol(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function zi(n){return new Uint32Array(n.buffer,n.byteOffset,Math.floor(n.byteLength/4))}function Xi(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}var cr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function Et(n){return n<<24&4278190080|n<<8&16711680|n>>>8&65280|n>>>24&255}function g2(n){for(let e=0;e<n.length;e++)n[e]=Et(n[e]);return n}var Yi=cr?n=>n:g2;function ss(n,e){return!n.byteLength||!e.byteLength?!1:n.buffer===e.buffer&&n.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<n.byteOffset+n.byteLength}function al(n,e){if(n=Nt(n),e=Nt(e),n.length!==e.length)return!1;let t=0;for(let r=0;r<n.length;r++)t|=n[r]^e[r];return t===0}function Ji(n,e,t=0){for(let r=t;r<n.length;r++)if(sl(n[r]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function w2(n){if(!n)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var cl=(n,e)=>{function t(r,...s){if(Nt(r,void 0,"key"),n.nonceLength!==void 0){let u=s[0];Nt(
u,n.varSizeNonce?void 0:n.nonceLength,"nonce"),s[0]=yd(u)}let o=n.tagLength,i=n.nonceLength!==void 0?1:0;n.withAAD||Ji(s,!1,i),n.withAAD&&s[i]!==void 0&&Nt(s[i],void 0,"AAD");let a=e(r,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");Nt(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=w2(l),Nt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(Nt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,n),t};function gd(n,e,t=!0){if(il(
n,"expectedLength"),md(t,"onlyAligned"),e===void 0)return new Uint8Array(n);if(Nt(e,n,"output"),t&&!wd(e))throw new Error("invalid output, must be aligned");return e}function wd(n){return n.byteOffset%4===0}function yd(n){Nt(n);let e=new Uint8Array(n.length);return e.set(n),e}var ll=16,y2=512,x2=(()=>{let n=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let r=0;r<8;r++)e&1<<r&&(t^=3774873600>>>7-r);n[e]=t}return n})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),ve=new Int32Array(4),un=new Uint8Array(ll),os=(n,e)=>n[e]<<24|n[e+1]<<16|n[e+2]<<8|n[e+3],is=(n,e)=>n[e+3]<<24|n[e+2]<<16|n[e+1]<<8|n[e];function v2(n,e,t,r,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;n[h]=0,e[h]=0,t[h]=0,r[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;n[p]=i,e[p]=a,t[p]=c,r[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=n[p],g=e[p],w=t[p],x=r[p];for(let k=1;k<d;k++){let O=h+k,A=p+k;n[A]=m^n[O],e[A]=g^e[O],t[A]=w^t[O],r[A]=x^r[O]}}}}function Zi(n,e,t,r,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,w=(p>>>8&255)+512,x=(p&
255)+768;l^=n[m]^n[g]^n[w]^n[x],f^=e[m]^e[g]^e[w]^e[x],u^=t[m]^t[g]^t[w]^t[x],h^=r[m]^r[g]^r[w]^r[x]}else for(let m=0;m<4;m++){let g=x2[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let w=p>>>
4&15,x=(p&15)+16;l^=n[w]^n[x],f^=e[w]^e[x],u^=t[w]^t[x],h^=r[w]^r[x],p>>>=8}}ve[0]=l,ve[1]=f,ve[2]=u,ve[3]=h}function Mw(n,e,t){let r=ve[0],s=ve[1],o=ve[2],i=ve[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+3],l=((i>>>16^n[a+2])&255)+256,f=((i>>>8^n[a+1])&255)+512,u=((i^n[a])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;m=p,p=
d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+7],l=((o>>>16^n[a+6])&255)+256,f=((o>>>8^n[a+5])&255)+512,u=((o^n[a+4])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^
ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+11],l=((s>>>16^n[a+10])&255)+256,f=((s>>>8^n[a+9])&255)+512,u=((s^n[a+8])&255)+768,h^=
ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a+15],l=((r>>>16^n[a+14])&255)+
256,f=((r>>>8^n[a+13])&255)+512,u=((r^n[a+12])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+12],l=((i>>>16^n[a+13])&255)+256,f=((i>>>8^n[a+14])&255)+512,u=((i^n[a+15])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;
m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+8],l=((o>>>16^n[a+9])&255)+256,f=((o>>>8^n[a+10])&255)+512,u=((o^n[a+11])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],
p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+4],l=((s>>>16^n[a+5])&255)+256,f=((s>>>8^n[a+6])&255)+512,u=((s^n[a+7])&255)+
768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a],l=((r>>>16^n[a+1])&
255)+256,f=((r>>>8^n[a+2])&255)+512,u=((r^n[a+3])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}ve[0]=r,ve[1]=s,ve[2]=o,ve[3]=
i}function Rw(n,e,t,r,s){ve[0]=0,ve[1]=0,ve[2]=0,ve[3]=0;let o=s>y2;return v2(ge,we,ye,xe,o?4:2,o?8:4,n,e,t,r),o?1024:32}function xd(n,e,t){let r=e.length,s=r-r%ll;if(s>0)if(n===1024)Mw(e,s,t);else for(let o=0;o<s;o+=ll)t?Zi(ge,we,ye,xe,!1,ve[0]^is(e,o+12),ve[1]^is(e,o+8),ve[2]^is(e,o+4),ve[3]^is(e,o)):Zi(ge,we,ye,xe,!1,
ve[0]^os(e,o),ve[1]^os(e,o+4),ve[2]^os(e,o+8),ve[3]^os(e,o+12));if(s<r){un.fill(0),un.set(e.subarray(s));try{n===1024?Mw(un,ll,t):t?Zi(ge,we,ye,xe,!1,ve[0]^is(un,12),ve[1]^is(un,8),ve[2]^is(un,4),ve[3]^
is(un,0)):Zi(ge,we,ye,xe,!1,ve[0]^os(un,0),ve[1]^os(un,4),ve[2]^os(un,8),ve[3]^os(un,12))}finally{un.fill(0)}}}function vd(n,e,t,r,s){Zi(ge,we,ye,xe,n===1024,ve[0]^e,ve[1]^t,ve[2]^r,ve[3]^s)}function Lw(){
return ve}function Tw(n){ve.fill(0),un.fill(0),ge.fill(0,0,n),we.fill(0,0,n),ye.fill(0,0,n),xe.fill(0,0,n)}var bd=16;var S2=283;function Hw(n){if(![16,24,32].includes(n.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+n.length)}function kd(n){return n<<1^S2&-(n>>7)}function Cw(n,e){
let t=0;for(;e>0;e>>=1)t^=n&-(e&1),n=kd(n);return t}var ke=(()=>{let n=new Uint8Array(256);for(let t=0,r=1;t<256;t++,r^=kd(r))n[t]=r;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let r=n[255-t];r|=r<<8,e[n[t]]=(r^r>>4^r>>5^r>>6^r>>7^99)&255}
return Xi(n),e})();var E2=n=>n<<24|n>>>8,O2=n=>n<<8|n>>>24,ul=n=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let r=ke[t],s=Cw(r,3)<<24|r<<16|r<<8|Cw(r,2);for(let o=0;o<n;o++)s=O2(s);e[t]=s}return e},Y=ul(0),Z=ul(1),
Q=ul(2),J=ul(3);var A2=(()=>{let n=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=kd(t))n[e]=t;return n})(),$=new Int32Array(60),fe=new Int32Array(4),Qi=new Int32Array(1024),Ko=new Uint8Array(bd),qo=new Uint8Array(bd),
_r=(n,e)=>n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24,qt=(n,e,t)=>{n[e]=t,n[e+1]=t>>>8,n[e+2]=t>>>16,n[e+3]=t>>>24},Iw=n=>ke[n&255]|ke[n>>>8&255]<<8|ke[n>>>16&255]<<16|ke[n>>>24]<<24;function _w(n,e){Nt(n,void 0,
"aes key"),Hw(n);let t=n.length,r=t>>>2,s=t+28;for(let o=0,i=0;o<r;o++,i+=4)e[o]=_r(n,i);for(let o=r;o<s;o++){let i=e[o-1];o%r===0?i=Iw(E2(i))^A2[o/r-1]:r>6&&(o&7)===4&&(i=Iw(i)),e[o]=e[o-r]^i}return s}function $o(n,e,t,r,s){let o=s-4;n^=$[0],e^=$[1],t^=$[2],r^=$[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=Y[n&255]^Z[e>>>8&255]^Q[t>>>16&255]^J[r>>>24]^$[f],a=Y[e&255]^Z[t>>>8&255]^Q[r>>>16&255]^J[n>>>
24]^$[f+1],c=Y[t&255]^Z[r>>>8&255]^Q[n>>>16&255]^J[e>>>24]^$[f+2],l=Y[r&255]^Z[n>>>8&255]^Q[e>>>16&255]^J[t>>>24]^$[f+3],n=Y[i&255]^Z[a>>>8&255]^Q[c>>>16&255]^J[l>>>24]^$[f+4],e=Y[a&255]^Z[c>>>8&255]^
Q[l>>>16&255]^J[i>>>24]^$[f+5],t=Y[c&255]^Z[l>>>8&255]^Q[i>>>16&255]^J[a>>>24]^$[f+6],r=Y[l&255]^Z[i>>>8&255]^Q[a>>>16&255]^J[c>>>24]^$[f+7];i=Y[n&255]^Z[e>>>8&255]^Q[t>>>16&255]^J[r>>>24]^$[o-4],a=Y[e&
255]^Z[t>>>8&255]^Q[r>>>16&255]^J[n>>>24]^$[o-3],c=Y[t&255]^Z[r>>>8&255]^Q[n>>>16&255]^J[e>>>24]^$[o-2],l=Y[r&255]^Z[n>>>8&255]^Q[e>>>16&255]^J[t>>>24]^$[o-1],fe[0]=(ke[i&255]|ke[a>>>8&255]<<8|ke[c>>>
16&255]<<16|ke[l>>>24]<<24)^$[o],fe[1]=(ke[a&255]|ke[c>>>8&255]<<8|ke[l>>>16&255]<<16|ke[i>>>24]<<24)^$[o+1],fe[2]=(ke[c&255]|ke[l>>>8&255]<<8|ke[i>>>16&255]<<16|ke[a>>>24]<<24)^$[o+2],fe[3]=(ke[l&255]|
ke[i>>>8&255]<<8|ke[a>>>16&255]<<16|ke[c>>>24]<<24)^$[o+3]}function M2(n,e,t,r,s,o,i,a,c,l,f,u,h){let d=$[h],p=$[h+1],m=$[h+2],g=$[h+3],w=$[h+4],x=$[h+5],k=$[h+6],O=$[h+7],A=$[h+8],L=$[h+9],q=$[h+10],C=$[h+11],U=$[h+12],H=$[h+13],I=$[h+14],te=$[h+15],ne=$[h+16],
K=$[h+17],V=$[h+18],R=$[h+19],D=$[h+20],W=$[h+21],G=$[h+22],ae=$[h+23],ue=$[h+24],le=$[h+25],Oe=$[h+26],Ie=$[h+27],at=$[h+28],Ke=$[h+29],Qe=$[h+30],Ge=$[h+31],lt=$[12],Dt=$[13],kt=$[14],Xr=$[15],Os=$[16],
uo=$[17],ho=$[18],po=$[19],mo=$[20],go=$[21],wo=$[22],Qu=$[23],eh=$[24],Ya=$[25],Ja=$[26],Za=$[27];for(;f<u;f+=4,o++){let As=n^(a?Y[o^i]:J[o^i]),Re=e^Y[As&255],Le=t^J[As>>>24],Fe=r^Q[As>>>16&255],je=s^
Z[As>>>8&255],_e=0,Be=0,Pe=0,Ne=0;h>12&&(_e=Y[Re&255]^Z[Le>>>8&255]^Q[Fe>>>16&255]^J[je>>>24]^lt,Be=Y[Le&255]^Z[Fe>>>8&255]^Q[je>>>16&255]^J[Re>>>24]^Dt,Pe=Y[Fe&255]^Z[je>>>8&255]^Q[Re>>>16&255]^J[Le>>>
24]^kt,Ne=Y[je&255]^Z[Re>>>8&255]^Q[Le>>>16&255]^J[Fe>>>24]^Xr,Re=Y[_e&255]^Z[Be>>>8&255]^Q[Pe>>>16&255]^J[Ne>>>24]^Os,Le=Y[Be&255]^Z[Pe>>>8&255]^Q[Ne>>>16&255]^J[_e>>>24]^uo,Fe=Y[Pe&255]^Z[Ne>>>8&255]^
Q[_e>>>16&255]^J[Be>>>24]^ho,je=Y[Ne&255]^Z[_e>>>8&255]^Q[Be>>>16&255]^J[Pe>>>24]^po,h>20&&(_e=Y[Re&255]^Z[Le>>>8&255]^Q[Fe>>>16&255]^J[je>>>24]^mo,Be=Y[Le&255]^Z[Fe>>>8&255]^Q[je>>>16&255]^J[Re>>>24]^
go,Pe=Y[Fe&255]^Z[je>>>8&255]^Q[Re>>>16&255]^J[Le>>>24]^wo,Ne=Y[je&255]^Z[Re>>>8&255]^Q[Le>>>16&255]^J[Fe>>>24]^Qu,Re=Y[_e&255]^Z[Be>>>8&255]^Q[Pe>>>16&255]^J[Ne>>>24]^eh,Le=Y[Be&255]^Z[Pe>>>8&255]^Q[Ne>>>
16&255]^J[_e>>>24]^Ya,Fe=Y[Pe&255]^Z[Ne>>>8&255]^Q[_e>>>16&255]^J[Be>>>24]^Ja,je=Y[Ne&255]^Z[_e>>>8&255]^Q[Be>>>16&255]^J[Pe>>>24]^Za)),_e=Y[Re&255]^Z[Le>>>8&255]^Q[Fe>>>16&255]^J[je>>>24]^d,Be=Y[Le&255]^
Z[Fe>>>8&255]^Q[je>>>16&255]^J[Re>>>24]^p,Pe=Y[Fe&255]^Z[je>>>8&255]^Q[Re>>>16&255]^J[Le>>>24]^m,Ne=Y[je&255]^Z[Re>>>8&255]^Q[Le>>>16&255]^J[Fe>>>24]^g,Re=Y[_e&255]^Z[Be>>>8&255]^Q[Pe>>>16&255]^J[Ne>>>
24]^w,Le=Y[Be&255]^Z[Pe>>>8&255]^Q[Ne>>>16&255]^J[_e>>>24]^x,Fe=Y[Pe&255]^Z[Ne>>>8&255]^Q[_e>>>16&255]^J[Be>>>24]^k,je=Y[Ne&255]^Z[_e>>>8&255]^Q[Be>>>16&255]^J[Pe>>>24]^O,_e=Y[Re&255]^Z[Le>>>8&255]^Q[Fe>>>
16&255]^J[je>>>24]^A,Be=Y[Le&255]^Z[Fe>>>8&255]^Q[je>>>16&255]^J[Re>>>24]^L,Pe=Y[Fe&255]^Z[je>>>8&255]^Q[Re>>>16&255]^J[Le>>>24]^q,Ne=Y[je&255]^Z[Re>>>8&255]^Q[Le>>>16&255]^J[Fe>>>24]^C,Re=Y[_e&255]^Z[Be>>>
8&255]^Q[Pe>>>16&255]^J[Ne>>>24]^U,Le=Y[Be&255]^Z[Pe>>>8&255]^Q[Ne>>>16&255]^J[_e>>>24]^H,Fe=Y[Pe&255]^Z[Ne>>>8&255]^Q[_e>>>16&255]^J[Be>>>24]^I,je=Y[Ne&255]^Z[_e>>>8&255]^Q[Be>>>16&255]^J[Pe>>>24]^te,
_e=Y[Re&255]^Z[Le>>>8&255]^Q[Fe>>>16&255]^J[je>>>24]^ne,Be=Y[Le&255]^Z[Fe>>>8&255]^Q[je>>>16&255]^J[Re>>>24]^K,Pe=Y[Fe&255]^Z[je>>>8&255]^Q[Re>>>16&255]^J[Le>>>24]^V,Ne=Y[je&255]^Z[Re>>>8&255]^Q[Le>>>
16&255]^J[Fe>>>24]^R,Re=Y[_e&255]^Z[Be>>>8&255]^Q[Pe>>>16&255]^J[Ne>>>24]^D,Le=Y[Be&255]^Z[Pe>>>8&255]^Q[Ne>>>16&255]^J[_e>>>24]^W,Fe=Y[Pe&255]^Z[Ne>>>8&255]^Q[_e>>>16&255]^J[Be>>>24]^G,je=Y[Ne&255]^Z[_e>>>
8&255]^Q[Be>>>16&255]^J[Pe>>>24]^ae,_e=Y[Re&255]^Z[Le>>>8&255]^Q[Fe>>>16&255]^J[je>>>24]^ue,Be=Y[Le&255]^Z[Fe>>>8&255]^Q[je>>>16&255]^J[Re>>>24]^le,Pe=Y[Fe&255]^Z[je>>>8&255]^Q[Re>>>16&255]^J[Le>>>24]^
Oe,Ne=Y[je&255]^Z[Re>>>8&255]^Q[Le>>>16&255]^J[Fe>>>24]^Ie,l[f]=c[f]^(ke[_e&255]|ke[Be>>>8&255]<<8|ke[Pe>>>16&255]<<16|ke[Ne>>>24]<<24)^at,l[f+1]=c[f+1]^(ke[Be&255]|ke[Pe>>>8&255]<<8|ke[Ne>>>16&255]<<
16|ke[_e>>>24]<<24)^Ke,l[f+2]=c[f+2]^(ke[Pe&255]|ke[Ne>>>8&255]<<8|ke[_e>>>16&255]<<16|ke[Be>>>24]<<24)^Qe,l[f+3]=c[f+3]^(ke[Ne&255]|ke[_e>>>8&255]<<8|ke[Be>>>16&255]<<16|ke[Pe>>>24]<<24)^Ge}}function Bw(n,e,t,r,s,o,i,a,c,l){
let f=(e?r:Et(i))>>>0;if(l<=8){for(let K=0;K<l;K+=4)if(e?r=f:i=Et(f),$o(r,s,o,i,n),c[K]=a[K]^fe[0],c[K+1]=a[K+1]^fe[1],c[K+2]=a[K+2]^fe[2],c[K+3]=a[K+3]^fe[3],f=f+1>>>0,!t&&!e&&f===0){let V=Et(o)+1>>>
0;if(o=Et(V),V===0){let R=Et(s)+1>>>0;s=Et(R),R===0&&(r=Et(Et(r)+1>>>0))}}e?r=f:i=Et(f),fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i;return}let u=$[0],h=$[1],d=$[2],p=$[3],m=$[4],g=$[5],w=$[6],x=$[7],k=$[8],O=$[9],
A=$[10],L=$[11],q=n-32,C=e?u&255:p>>>24,U,H,I,te;if(e){let K=s^h,V=o^d,R=i^p;U=Z[K>>>8&255]^Q[V>>>16&255]^J[R>>>24]^m,H=Y[K&255]^Z[V>>>8&255]^Q[R>>>16&255]^g,I=Y[V&255]^Z[R>>>8&255]^J[K>>>24]^w,te=Y[R&
255]^Q[K>>>16&255]^J[V>>>24]^x}else{let K=r^u,V=s^h,R=o^d;U=Y[K&255]^Z[V>>>8&255]^Q[R>>>16&255]^m,H=Y[V&255]^Z[R>>>8&255]^J[K>>>24]^g,I=Y[R&255]^Q[K>>>16&255]^J[V>>>24]^w,te=Z[K>>>8&255]^Q[V>>>16&255]^
J[R>>>24]^x}let ne=0;for(;ne<l;){let K=f&255,V=256-K<<2,R=ne+V<l?ne+V:l,D,W,G;if(e){let Ke=f^u;D=H^J[Ke>>>24],W=I^Q[Ke>>>16&255],G=te^Z[Ke>>>8&255]}else{let Ke=Et(f)^p;D=H^Q[Ke>>>16&255],W=I^Z[Ke>>>8&
255],G=te^Y[Ke&255]}let ae=Z[D>>>8&255]^Q[W>>>16&255]^J[G>>>24]^k,ue=Y[D&255]^Z[W>>>8&255]^Q[G>>>16&255]^O,le=Y[W&255]^Z[G>>>8&255]^J[D>>>24]^A,Oe=Y[G&255]^Q[D>>>16&255]^J[W>>>24]^L;M2(U,ae,ue,le,Oe,K,
C,e,a,c,ne,R,q);let Ie=R-ne>>>2,at=f+Ie>>>0;if(!t&&!e&&at<f){let Ke=Et(o)+1>>>0;if(o=Et(Ke),Ke===0){let Dt=Et(s)+1>>>0;s=Et(Dt),Dt===0&&(r=Et(Et(r)+1>>>0))}let Qe=r^u,Ge=s^h,lt=o^d;U=Y[Qe&255]^Z[Ge>>>
8&255]^Q[lt>>>16&255]^m,H=Y[Ge&255]^Z[lt>>>8&255]^J[Qe>>>24]^g,I=Y[lt&255]^Q[Qe>>>16&255]^J[Ge>>>24]^w,te=Z[Qe>>>8&255]^Q[Ge>>>16&255]^J[lt>>>24]^x}f=at,ne=R}e?r=f:i=Et(f),fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=
i}var Pw=1073741824;function Nw(n,e,t,r,s,o,i,a,c){let l=a.length,f=l-l%bd;if(f>0)if(cr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>Pw?Pw:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.
byteOffset+u,d),m=new Int32Array(c.buffer,c.byteOffset+u,d);Bw(n,e,t,r,s,o,i,p,m,d),r=fe[0],s=fe[1],o=fe[2],i=fe[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<
d;p++,m+=4)Qi[p]=_r(a,m);Bw(n,e,t,r,s,o,i,Qi,Qi,d),r=fe[0],s=fe[1],o=fe[2],i=fe[3];for(let p=0,m=u;p<d;p++,m+=4)qt(c,m,Qi[p]);u+=h}}finally{Qi.fill(0)}if(f<l){$o(r,s,o,i,n);try{qt(Ko,0,fe[0]),qt(Ko,4,
fe[1]),qt(Ko,8,fe[2]),qt(Ko,12,fe[3]);for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^Ko[h]}finally{Ko.fill(0)}}fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i}function R2(n,e,t,r){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;r?vd(n,c,l,i,a):vd(n,i,a,c,l)}var fl=(n,e,t)=>r=>{if(!Number.isSafeInteger(r)||e>r||r>t){let s="["+e+".."+t+"]";throw new Error(""+n+": expected value in range "+s+", got "+r)}},Uw=cl({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,r,...s){Ji(s,!0);let o=16,i=fl("AAD",0,2**36),a=fl("plaintext",0,2**36),c=fl("nonce",12,12),l=fl("ciphertext",16,2**36+16);Nt(e,void 0,"aes key"),Hw(e),c(t.length),r!==void 0&&
i(r.length);let f=_r(t,0),u=_r(t,4),h=_r(t,8);function d(){let m=_w(e,$),g=new Uint8Array(e.length);try{$o(0,f,u,h,m);let w=fe[0],x=fe[1];$o(1,f,u,h,m);let k=fe[0],O=fe[1],A=-(w&1),L=w>>>1|x<<31,q=x>>>
1|k<<31,C=k>>>1|O<<31,U=O>>>1^3774873600&A;for(let H=0,I=2;H<g.length;H+=8,I++)$o(I,f,u,h,m),qt(g,H,fe[0]),qt(g,H+4,fe[1]);return _w(g,$),{tw:m,h0:U,h1:C,h2:q,h3:L}}finally{g.fill(0)}}function p(m,g,w,x,k,O){
let A=r?r.length:0,L=Rw(g,w,x,k,O.length+A);try{r&&A&&xd(L,r,!0),O.length&&xd(L,O,!0),R2(L,A,O.length,!0);let q=Lw();$o(q[3]^f,q[2]^u,q[1]^h,q[0]&2147483647,m)}finally{Tw(L)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:w,h0:x,h1:k,h2:O,h3:A}=d(),L=new Uint8Array(g+o);p(w,x,k,O,A,m);let q=fe[0],C=fe[1],U=fe[2],H=fe[3];return qt(L,g,q),qt(L,g+4,C),qt(L,g+8,U),qt(L,g+12,H),Nw(w,!0,!0,q,C,U,H|2147483648,
m,L.subarray(0,g)),L}finally{$.fill(0),fe.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),w=m.subarray(-o);try{let{tw:x,h0:k,h1:O,h2:A,h3:L}=d(),q=new Uint8Array(g.length);if(Nw(x,!0,!0,_r(w,0),
_r(w,4),_r(w,8),_r(w,12)|2147483648,g,q),p(x,k,O,A,L,q),qt(qo,0,fe[0]),qt(qo,4,fe[1]),qt(qo,8,fe[2]),qt(qo,12,fe[3]),!al(w,qo))throw Xi(q),new Error("invalid polyval tag");return q}finally{$.fill(0),fe.
fill(0),qo.fill(0)}}}});var Sd=200,L2=2048,hl=20,ea=E({stream:vn(8),next:j,time:T});function lr(...n){let e=n.flat().sort((r,s)=>Number(r.next-s.next)||r.time-s.time);return[...new Map(e.map(r=>[r.stream,r])).values()].sort(
(r,s)=>s.time-r.time||(r.stream<s.stream?-1:1)).slice(0,L2)}function Wo(n){return n.slice(0,16)}function Ed(n,e){let t=lr(e,n).slice(0,Sd);return t.every(r=>n.includes(r))?null:t}function Dw(n){let e=new Uint8Array(
Sd*hl);for(let[t,r]of n.entries())e.set(re(ea,r),t*hl);return e}function Fw(n){return Array.from({length:Sd},(t,r)=>Te(ea,n.subarray(r*hl,(r+1)*hl))).filter(({next:t})=>t>0n)}function jw(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var dl=n=>n?`"${n}" `:"";function Go(n,e=""){if(typeof n!="number")throw new TypeError(dl(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(dl(e)+"expected integer >= 0, got "+n);return n}function Kw(n,e=""){if(typeof n!="boolean")throw new TypeError(dl(e)+"expected boolean, got type="+typeof n);return n}function ta(n,e,t=""){if(jw(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Go(
e,"length");let r=jw(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=dl(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Od(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function qw(n,e){ta(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function Ad(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}function $w(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function T2(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function Ww(n,e){return T2((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}var Gw=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var C2=n=>n/2**32|0,I2=n=>n>>>0;function Vw(n,e,t,r){let s=C2(t),o=I2(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var pl=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){Go(e,"blockLen"),Go(t,"outputLen"),Go(r,"padOffset"),Kw(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Ad(this.buffer)}update(e){Od(this),ta(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=Ad(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Od(this),qw(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),Vw(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Md(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var Rd=Md(new Uint32Array(8),Math.sqrt,-1516613119);var zw=Md(new Int32Array(64),Math.cbrt,-366505483),ml=new Int32Array(new ArrayBuffer(64)),Ld=!1;function _2(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var B2=new Int32Array(8);function Xw(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],x=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((x>>>17|x<<15)^(x>>>19|x<<13)^x>>>10)|0)|0,e[d]=p}f=((l+zw[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],x=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((x>>>17|x<<15)^(x>>>19|x<<13)^x>>>10)|0)|0,
e[m]=g}f=((l+zw[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function P2(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Xw(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)_2(i,a,o[a>>>2]);return i}function N2(n,e,t,r){let s=!Ld,o=s?ml:new Int32Array(16),i=s?B2:new Int32Array(8);s&&(Ld=!0);try{return P2(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Ld=!1)}}function H2(n,e){let t=n.outputLen;return $w(n,119,(r,s)=>N2(r,s,e,t))}var Td=class extends pl{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)ml[r]=e.getInt32(t,!1);Xw(this.S,ml)}roundClean(){for(let e=0;e<16;e++)ml[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Cd=class extends Td{constructor(){super(
32,Rd)}};var Yw=H2(Ww(()=>new Cd,Gw(1)),Rd);var U2=n=>n[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Jw(n){for(let e=0;e<n.length;e++){let t=n.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=n.length)return!1;let r=n.charCodeAt(++e);if(r<56320||
r>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function D2(n){if(typeof n!="string")throw new TypeError("invalid mnemonic type: "+typeof n);if(!Jw(n))throw new TypeError("expected well-\
formed Unicode string");return n.normalize("NFKD")}function F2(n){let e=D2(n),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Zw(n){
if(ta(n),![16,20,24,28,32].includes(n.length))throw new RangeError("invalid entropy length")}var Qw=n=>{let e=8-n.length/4;return Yw(n)[0]>>e<<e};function e0(n){if(!Array.isArray(n)||n.length!==2048||typeof n[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");n.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Jw(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function j2(n,e){e0(e);let t=new Uint8Array(
n.length+1);t.set(n),t[n.length]=Qw(n);let r=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,r.push(e[s>>>o&2047]),s&=(1<<o)-1);return r}function K2(n,e){e0(e);let t=n.length/3*4,r=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of n){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,r[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(r[i]=s<<8-o);let a=r.subarray(0,t);if(r[t]!==
Qw(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Id(n,e){let{words:t}=F2(n),r=K2(t,e);return Zw(r),r}function t0(n,e){return Zw(n),j2(n,e).join(U2(e)?"\u3000":" ")}function n0(n,e){
try{Id(n,e)}catch{return!1}return!0}var Ks=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var Vo=12,q2=4,$2=/\u00ad|\u200c|\u200d|\u2060/g;function gl(n){return(n.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function s0(n){return Ks.find(e=>e===n||n.length>=q2&&e.startsWith(n))}function W2(n){
return n.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>gl(t).length>0&&gl(t).every(s0)).join(`
`)}function r0(n){return n.map((e,t)=>t===Vo-1&&Ks[Ks.indexOf(e)^1]||e)}var zo=class extends Error{name="PhraseError"},fr=class n{isBound;#e;constructor(e,t){this.isBound=t,this.#e=Ve(e)}static random(e){
return new n(yo(16).map((t,r)=>r<15?t:t&-2|Number(e)),!e)}static parse(e){let t=e.normalize("NFKD").replace($2,""),r=gl(t).length,s=r>Vo?W2(t):t,o=gl(s);if(o.length!==Vo)throw new zo(`a recovery phras\
e has ${Vo} words, and this has ${r}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap((l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===Vo&&a.length===Vo?a:o).map((l,f)=>{let u=s0(l);if(!u)throw new zo(
`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});for(let l of[!1,!0]){let f=(l?r0(c):c).join(" "),u=n0(f,Ks)&&new n(Id(f,Ks),l);if(u&&!(l&&u.isAdded))return u}throw new zo(
"a word of the recovery phrase is wrong, or two have changed places")}words(){let e=t0(He(this.#e),Ks);return this.isBound?r0(e.split(" ")).join(" "):e}get isAdded(){return Number.parseInt(this.#e.slice(
-1),16)%2===1}recovery(){return new et(v.recoverySeed(this.#e))}namer(){return new et(v.namerSeed(this.#e))}first(){if(!this.isBound)return[this.signing(0),null];let e=v.boundSeed([[this.#e,0],!0]),{binding:t,
scalar:r}=iw(e,this.recovery().public,this.namer().public);return[new et(Lr+r),t]}signing(e){return new et(v.signingSeed([this.#e,e]))}};var G2=E({binding:Ci,namer:B(b),home:B(oe(Ae,be))}),o0=kn(E({first:b,signing:b,certificate:B(sn),end:bn(lc,G2)}),({end:[n,e],...t})=>({...t,escrow:n,bound:e??null}),({escrow:n,bound:e,...t})=>({...t,end:[
n,e??void 0]})),_d=n=>n.exportSeed().slice(-64),V2={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the words, and who\
se they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",OtherRecovery:"\
you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key has bee\
n replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and no grou\
p to take a new key; name your home, or open a group",UnprovenHome:"this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",Moved:"you have moved \
to another home, which cannot be called from here; use its page, or the command line"},Se=class extends Error{failure;name="KeyError";constructor(e){super(V2[e]),this.failure=e}};function wl(n){return Uw(
He(v.sealingKey(_d(n))),new Uint8Array(12))}function i0(n,e,t){return{number:e,bytes:wl(t).encrypt(re(gh,n))}}function a0({bytes:n},e){try{return[Te(gh,wl(e).decrypt(n))]}catch{return[]}}var Jt=class n{phrase;#e;#t;first;public;certificate;constructor(e,t,r=new et(
(e.bound?Lr:"")+e.first)){this.phrase=t,this.#e=e,this.first=r,this.#t=e.signing===e.first?this.first:new et(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return n.
restore(fr.random(!1),null).atHome(null)}static import(e){let t=e.trim();if(t.length!==64&&!t.startsWith(Lr))return new n(Te(o0,He(t)),null);let[r,s]=[new et(t),t.slice(-64)];return new n({first:s,signing:s,
certificate:null,escrow:null,bound:null},null,r)}static restore(e,t){let r=e.recovery(),s=t?.notes.flatMap(l=>a0(l,r)).find(l=>l.kind==="First"),[o,i]=e.isAdded?[s&&new et(s.value),null]:e.first();if(!o)
throw new Se(t?"NoAccount":"NeedsHome");let a=n.of(o,e,t?.certificate.number??0,i&&{binding:i,namer:null,home:null});if(t&&t.certificate.signature!==a.certificate?.signature)throw new Se("NoAccount");
let c=t?.residence;if(c&&!jn(r.public,v.residence({...c,user:o.public}),c.signature))throw new Se("NoAccount");return a}static of(e,t,r,s){let[o,i,a]=[e.public,t.recovery(),r===0?e:t.signing(r)],c={recovery:i.
public,appointment:e.sign(v.appointment([o,i.public])),number:r,key:a.public,signature:i.sign(v.certificate({user:o,number:r,key:a.public}))},l=t.isAdded?i0({kind:"First",value:e.exportSeed()},null,i):
null;return new n({first:_d(e),signing:_d(a),certificate:c,escrow:l,bound:s},t,e)}get isBound(){return this.#e.bound!==null}atHome(e){let[t,r]=[this.homeProof(e,ce),e?null:this.#n()];if(!t)return this;
let s=t.home&&[t.home,t.signature],o={binding:t.binding,namer:r?.exportSeed()??null,home:s};return new n({...this.#e,bound:o},this.phrase,this.first)}#n(){let e=this.#e.bound?.namer;return e?new et(e):
this.phrase?.namer()??null}homeProof(e,t){let{bound:r}=this.#e;if(!r)return null;let[{binding:s},o]=[r,r.home&&r.home[0].server===e?.server?r.home:null],i=o&&`${o[0].addresses}`==`${e?.addresses}`?null:
this.#n();if(i)return{binding:s,home:e,signature:i.sign(v.homeProof([e,e?ce:t]))};if(!o)throw new Se("UnprovenHome");return{binding:s,home:o[0],signature:o[1]}}residence(e,t){if(!this.phrase)throw new Se(
"NeedsPhrase");return{serial:e,home:t,signature:this.phrase.recovery().sign(v.residence({user:this.public,serial:e,home:t}))}}export(){return Ve(re(o0,this.#e))}withRecovery(){if(this.certificate||this.
first.exportSeed().startsWith(Lr))throw new Se("OtherRecovery");return n.of(this.first,fr.random(!0),0,null)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new Se("OtherPhrase");
return new n(this.#e,e,this.first)}replacement(e){if(!this.phrase)throw new Se("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new Se("Exhausted");return n.of(this.first,this.phrase,
t,this.#e.bound)}get keys(){let{certificate:e}=this;return{recovery:e&&v.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:
null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let r=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return r?{kind:"Appointing",value:r}:{kind:"First"}}sign(e){
return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:r}=this.#e;if(!t)return null;let s=e.map(o=>i0(o,t.number,this.#t));return{user:this.public,certificate:t,
notes:r?[r,...s]:s,markers:null,gap:null,residence:null,joined:[]}}sealMarkers(e){return wl(this.#t).encrypt(Dw(e))}openMarkers(e){try{return Fw(wl(this.#t).decrypt(e))}catch{return[]}}open(e){return[
...e.notes.flatMap(r=>{let s=r.number===0?this.first:r.number&&this.phrase?.signing(r.number);return s?a0(r,s):[]}),...e.joined.map(r=>({kind:"Group",id:r,hints:[]}))]}};var Pd=n=>Object.freeze(n());function z2(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}function l0(n){if(!z2(
n))throw new TypeError("Uint8Array expected")}function yl(n,e){if(typeof e!="string")throw new TypeError(`${n}: string expected`);return!0}function f0(n,e="number"){if(typeof n!="number")throw new TypeError(`${e}: expected number, got ${typeof n}`);
if(!Number.isSafeInteger(n))throw new RangeError(`${e}: expected safe integer, got ${n}`)}function X2(...n){let e=o=>o,t=(o,i)=>a=>o(i(a)),r=n.map(o=>o.encode).reduceRight(t,e),s=n.map(o=>o.decode).reduce(t,e);return{encode:r,decode:s}}function u0(...n){return X2(...n)}var Y2=(()=>{let n=[];for(let e=0;e<40;e++)n.push(2**e);return n})();var c0=(()=>{try{let n=new TextDecoder;return n.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?n:void 0}catch{return}})(),Bd=8192;function J2(n){let e=n.length;if(c0!==void 0&&e>=12)return c0.decode(
n);if(e<=Bd)return String.fromCharCode.apply(null,n);let t="";for(let r=0;r<e;r+=Bd)t+=String.fromCharCode.apply(null,n.subarray(r,r+Bd));return t}function h0(n){if(f0(n),n<=0||n>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=Y2[n]-1;return{encode:t=>{l0(t);let r=t.length,s=new Uint8Array(Math.ceil(r*8/n)),o=0,i=0,a=0;for(let c=0;c<r;)for(c+2<r?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=n,s[a++]=o>>i&e,!(i<n););return i>0&&(s[a]=o<<n-i&e),s},decode:t=>{let r=t.length,s=new Uint8Array(Math.floor(r*n/8)),o=0,i=0,a=0;for(let c=0;c<r;c++)for(o=(o<<
n|t[c])&65535,i+=n;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=n)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function d0(n,e){let t=n.length;if(t>128)
throw new Error("alphabet: max 128 letters");let r=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=n.charCodeAt(o);if(n.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");r[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=r[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return J2(i)},decode:o=>{yl("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${n}`);
a[c]=f}return a}}}function Z2(n,e="="){return f0(n),yl("padding",e),{encode(t){for(;t.length*n%8;)t+=e;return t},decode(t){yl("decode",t);let r=t.length;if(r*n%8)throw new Error("padding: invalid leng\
th");for(;r>0&&t[r-1]===e;r--)if((r-1)*n%8===0)throw new Error("padding: excess padding");return t.slice(0,r)}}}var Q2=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",eS=/[\t\n\f\r ]/,tS=(n,e)=>{yl("base64",n);let t=e?"base64url":"base64";if(n.length>0&&eS.test(n))throw new Error(
"invalid base64");return Uint8Array.fromBase64(n,{alphabet:t,lastChunkHandling:"strict"})},nS=Pd(()=>u0(h0(6),d0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),Z2(6)));var Nd=Pd(()=>Q2?{encode(n){return l0(n),n.toBase64()},decode(n){return tS(n,!1)}}:nS);var Xo=Pd(()=>u0(h0(6),d0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var rS=E({group:b,tenure:T,hints:M(Ae),invites:M(oe(b,b))}),sS=E({user:_,until:T,proofs:M(E({stream:b,invite:_,proof:be}),S.entries)}),oS=E({group:b,tenure:T,hints:M(Ae),last:B(b),web:B(me),pass:sS}),
p0=oe(pt,rS),iS=[1,2,3,4],m0=oe(pt,oS),na="guildhall:",g0=4,aS={Scheme:`this is not an invite: an invite starts with "${na}"`,Damaged:"this invite is cut short or mistyped: copy it again",Version:"thi\
s invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Br=class extends Error{failure;name="LinkError";constructor(e){super(aS[e]),this.failure=e}};function Hd(n){
return Xo.encode(Rt(n,He(v.link(n)).subarray(0,g0)))}function Yo(n){let{last:e=null,web:t=null,pass:r}=n;if(r)return na+Hd(re(m0,[4,{...n,last:e,web:t,pass:r}]));let s=e?[re(b,e),...t===null?[]:[re(me,
t)]]:[];return na+Hd(Rt(re(p0,[1+s.length,n]),...s))}function Kn(n){if(!tt(n,S.pasteBytes))throw new Br("TooLarge");let e=n.split(new RegExp(na,"i"));if(e.length<2)throw new Br("Scheme");for(let t of e.
slice(1).reverse()){let r=cS(t);if(r)return r}throw new Br("Damaged")}function cS(n){let e=n.replace(/[^\w-]/g,""),r=Xo.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),
s=r.subarray(0,-g0);if(s.length>0&&!iS.includes(s[0]??0)&&Hd(s)===e)throw new Br("Version");let o=lS(r);if(!o||!(na+e).startsWith(Yo(o)))return null;if(o.hints.length>S.hints||!o.hints.every(hn)||o.invites.
length>S.entries)throw new Br("TooLarge");if(!tt(o.web??"",S.addressBytes))throw new Br("TooLarge");return o}function lS(n){try{let e=new xn(n);if(n[0]===4)return{...m0.read(e)[1],invites:[]};let[t,r]=p0.
read(e),s=t===1?null:b.read(e);return{...r,last:s,web:t<3?null:me.read(e),pass:null}}catch{return null}}function fS(n){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(n)??[];return!e||n.length>S.addressBytes||Number(
t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function hn({addresses:n}){return n.length>=1&&n.length<=S.addresses&&n.every(fS)}var uS=7168;function Jo(n){return n.kind==="Loss"&&n.value.order===null}function qs(n){return n.kind==="Loss"&&n.value.order?.value.overrules||null}function Pr(n){return n.kind==="Loss"&&n.value.order?.
value.settles||null}var w0=2;function Zo({group:n,lastStrong:e},t){return{version:Yr,group:n,after:e,server:t,overrules:null,settles:null}}function xl(n){let e=n.provisions.standby,t=null;for(let r of n.
records){let s=r.kind==="Amendment"?r.amendment.value.change:null,o=r.kind==="Handoff"&&r.succession.value.order.value.server===e;s?.kind==="Standby"?t=s.value===e?t??r:null:(r.kind==="Loss"||o)&&(t=null)}
return!e||!t?null:{...Zo(n,e),version:w0,after:v.record(t)}}function Ud(n,e){let t=n?.settles?.owner_keys.at(-1)??e.provisions.owner_key;return n?.overrules??{owner:n?.settles?.owner??e.owner,owner_key:t}}
function y0(n,e){if(y(e.kind!=="Genesis"&&e.kind!=="Later","Chain.Link"),e.kind==="Handoff")return hS(n,e);if(e.kind==="Loss")return mS(n,e);if(e.kind==="Amendment")return gS(n,e);let[{change:t,witness:r},
{provisions:s,current:o}]=[e,n],{owner:i}=t.value,a=()=>[on(s.owner_key,v.ownerChange,t),[o.key,v.witness(t),r]];return{named:t.value,signatures:a,owner:i,provisions:{...s,owner_key:i}}}function hS({provisions:n,
tenures:e,current:t},{succession:r,release:s}){let{order:o,key:i}=r.value,{server:a,tenure:c}=o.value;y(c===e.length,"Chain.Link");let l=()=>[on(n.owner_key,v.order,o),on(a,v.succession,r),[t.key,v.release(
r),s]],f=n.standby===a?null:n.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,signatures:l,begins:u,provisions:{...n,standby:f}}}function dS({records:n},e){let t=null;for(let r of n){
if(r.kind==="Loss"&&t===e)return!0;let s=r.kind==="Amendment"?r.amendment.value.change:null;s?.kind==="Standby"&&(t=s.value)}return t===e}function pS(n,e,t){if(t.kind==="None")return null;let r=t.kind===
"Last"?n.records:n.records.slice(0,t.records),s=r.filter(({kind:c})=>c==="Genesis"||c==="Handoff"||c==="Loss").length,[o,i]=[n.tenures[s-1],r.at(-1)];y(o!==void 0&&i!==void 0&&(t.kind==="Last"||o.loss<
n.current.loss),"Chain.Link");let a={version:Yr,group:n.group,previous:v.record(i),tenure:s,server:e};return[o.key,v.entrustment(a),t.kind==="Last"?t.value:t.signature]}function mS(n,e){let{provisions:t,
tenures:r,current:s}=n,{tenure:o,server:i,key:a,number:c,copied:l,order:f,entrustment:u}=e.value,h=pS(n,i,u),[{owner:d,owner_key:p},{overrules:m,settles:g}]=[Ud(f?.value,n),{...f?.value}],w=c>s.loss&&
c<=n.records.length+uS;if(y(o===r.length&&w&&!(m&&g),"Chain.Link"),f){let L=f.value.version===w0&&!m&&!g?xl(n):Zo(n,i),q=v.lossOrder({...f.value,overrules:null,settles:null}),C=h!==null||dS(n,i)||r.some(
U=>U.server===i);y(C&&L?.server===i&&v.lossOrder(L)===q,"Chain.Link")}else y(t.has_standing_order&&!t.standby&&s.server===i,"Chain.Link");let x=()=>[on(i,v.loss,e),f&&on(p,v.lossOrder,f),h].filter(A=>A!==
null),k={server:i,key:a,loss:c,copied:l},O=t.has_standing_order&&(m?.has_standing_order??g?.keeps_standing_order??!0);return{named:e.value,signatures:x,begins:k,owner:d,provisions:{owner_key:p,has_standing_order:O,
standby:null}}}function gS({provisions:n,current:e},{amendment:t,consent:r,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?o.value:null;y(i===null==(r===null),"Chain.Link");let a=()=>[on(n.owner_key,
v.amendment,t),[e.key,v.amendmentWitness([t,r]),s],...i===null||r===null?[]:[[i,v.consent(t),r]]];if(o.kind==="Later")return{named:t.value,signatures:a,provisions:n};let c={StandingOrder:"has_standing\
_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,signatures:a,provisions:{...n,[c]:o.value}}}function Nr(n){return n.flatMap(e=>e.kind==="Genesis"?v.charter(e.charter.value):e.kind==="Handoff"?v.order(e.succession.value.order.value):e.kind==="Owner"?v.ownerChange(e.change.value):e.kind==="Ame\
ndment"?v.amendment(e.amendment.value):e.kind==="Loss"&&e.value.order?v.lossOrder(e.value.order.value):[])}function vl(n){if(n.kind==="Genesis")return[n.charter.value.owner];if(n.kind==="Owner")return[
n.change.value.owner];let e=n.kind==="Amendment"?n.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:qs(n)?.owner_key;return t?[t]:Pr(n)?.owner_keys??[]}function x0(n){return n.records.flatMap(
vl).filter((e,t,r)=>e!==r[t-1])}function bl(n,e){let[t,r]=[x0(n),x0(e)];return r.every((s,o)=>s===t[o])?t.slice(r.length):null}function Hr(n,e){let t=n.partsFrom(e),r=t!==null&&[n,e].some(o=>o.records[t]?.
kind==="Loss"),s=Nr(e.records).at(-1);return n.provisions.owner_key===e.provisions.owner_key||r&&bl(n,e)!==null||Nr(n.records).some(o=>o===s)}function Dd(n,e){let[t,r]=[n.contest(e),n.partsFrom(e)];if(t!==
"Undecided"||r===null)return t==="Longer"||t==="Wins";let s=v0(e,r)>v0(n,r);return n.provisions.owner_key===e.provisions.owner_key?s:Hr(e,n)||s&&!Hr(n,e)&&!k0(n,r)}function b0(n,e){return n.contest(e)===
"Undecided"&&(Dd(n,e)||Hr(n,e))}function k0(n,e){let t;return n.records.some((r,s)=>(t=vl(r).at(-1)??t,s>=e&&Pr(r)!==null&&t===n.provisions.owner_key))}function v0(n,e){let t=n.records.slice(e).filter(
c=>!Jo(c)),r=t.findLast(c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?v.record(c):Nr([c])),o=n.tenures.findLastIndex(({record:c})=>n.hashes.indexOf(c)<e),i=new Set(n.tenures.slice(
o).map(({server:c})=>c)).size>1;return[...[Number(k0(n,e)),r,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var S0=4;function E0(n,e){let t=e.flatMap(o=>{let i=n.partsFrom(o),a=Hr(o,n)&&!Hr(n,o)&&bl(o,n)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[r]=t.sort((o,i)=>i.keys.length-o.keys.length),s=r?.keys.
length?r.rival:n;return{left:wS(n,t),carried:yS(n,t,s),owner:s.owner,owner_keys:r?.keys??[],keeps_standing_order:t.every(({rival:o})=>!Hr(s,o)||o.provisions.has_standing_order)}}function wS(n,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...Nr(i).reverse(),...jd(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
L0(n)/S0))}function yS(n,e,t){let r=Math.floor(kl(n)/S0);return e.flatMap(({rival:s,fork:o})=>{let i=re(M(St),s.records.slice(o)).length<=r/e.length,a=s.records.findLastIndex(l=>i||vl(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=re(M(St),s.records.slice(o,a+1));return c.length>r&&s.last!==t.last?[]:(r-=c.length,{shared:o,records:c})})}function O0(n,{left:e,carried:t,
owner:r,owner_keys:s},o){if(e.length>L0(n)||T0(t)>kl(n))return!1;let[i,a]=[t.map(o),s.at(-1)??n.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return r===n.
owner;let[c]=i;return c?.owner===r&&Hr(c,n)&&`${bl(c,n)}`==`${s}`}function A0(n,e,t){let r=Nr(e.records).at(-1);return!!r&&n.left.includes(r)&&(M0(n,r)||Hr(t(),e))}function M0({carried:n},e){let t=n.flatMap(
ra);return Nr(t).includes(e)||jd(t).some(r=>M0(r,e))}function ra(n){return Te(M(St),n.records)}function Fd(n,e){let t=r=>R0([r]).some(s=>ra(s).some(o=>v.record(o)===e||t(o)));return n!==null&&(n.has(e)||
n.records.some(t))}function R0(n){return n.flatMap(e=>qs(e)??Pr(e)?.carried??[])}function kl({records:n}){return S.overruledBytes-T0(R0(n))}function L0({records:n}){return S.leftOrders-jd(n).reduce((e,t)=>e+
t.left.length,0)}function T0(n){return n.reduce((e,t)=>e+t.records.length,0)}function jd(n){return n.flatMap(e=>Pr(e)??[])}function C0(n){return n}var Kd=2,Tn=class n{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,r,s,o,i,a){this.group=e,this.records=t,this.owner=r,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){y(t.length<=S.records,"Chain.TooLong");let r=[];return n.begin(e,t[0],r).extend(t.slice(1),r)}static begin(e,t,r){y(t?.kind==="Genesis"&&v.record(t)===e,"Chain.Genesis");let{charter:s,
key:o,signature:i}=t,{version:a,owner:c,server:l}=s.value,f={owner_key:c,has_standing_order:a===Kd,standby:null};y(a===Yr||f.has_standing_order,"Chain.Version");let u={number:0,server:l,key:o,owner:c,
record:e,loss:0,copied:null};return r.push(()=>[on(c,v.charter,s),[l,v.founding([s,o]),i]]),new n(e,[t],c,f,[u],u,[e])}static claimsIn(e,t,{skipped:r,records:s}){y(r+s.length<=S.records,"Chain.TooLong");
let o=[],i=t??n.begin(e,s[0],o);return s.slice(i.records.length-r).reduce((a,c)=>a.link(c,o),i),o.flatMap(a=>a())}static merge(e,t,{skipped:r,records:s}){return y(r<=(t?.records.length??0),"Chain.Link"),
t?(y(r+s.length<=S.records,"Chain.TooLong"),y(t.fork({skipped:r,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-r),[])):n.verify(e,s)}get last(){return this.hashes.at(-1)??this.
group}has(e){return this.hashes.includes(e)}continues(e){return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??
this.current;return Number.parseInt(e.record.slice(0,8),16)}followedBy(e){try{return n.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Ee||t instanceof ut)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let r=e.records.slice(t-e.skipped),[s,o]=[this.records[t],r[0]],i=this.upTo(t),a=i.followedBy(r);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=re(Zr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
partsFrom(e);if(t===null)return e.records.length>this.records.length?"Longer":"Known";let[r,s]=[this,e].map(i=>i.records.slice(t).every(Jo));if(!r&&e.overrules(this,t))return"Wins";if(!r)return s||this.
overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((r,s)=>r!==(e.hashes[s]??r));return t<
0?null:t}get lastStrong(){return this.hashes[this.records.map(Jo).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:r}=e,s=(o,i)=>{let a=i>=t&&Pr(o);return a&&A0(a,e,()=>this.upTo(i+1))};return I0(
this.records.slice(t)).some(o=>v.record(o)===r)||this.records.some(s)}admitsOverruling(e){let t=e.records.length<=kl(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===
e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Jo)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,r]=[e.shared,ra(e)];return t>
0&&this.fork({skipped:t,records:r})===t?this.upTo(t).followedBy(r):null}catch(t){if(t instanceof Ee||t instanceof ut)return null;throw t}}fork({skipped:e,records:t}){let r=this.hashes.slice(e,e+t.length),
s=t.slice(0,r.length).findIndex((o,i)=>v.record(o)!==r[i]);return s<0?null:e+s}upTo(e){let t=n.begin(this.group,this.records[0],[]);return this.records.slice(1,e).reduce((r,s)=>r.link(s,[]),t)}extend(e,t){
let r=e.findIndex(o=>sd(o).some(Qn))+1||e.length,s=e.slice(0,r).reduce((o,i)=>{let a=qs(i);y(!a||o.admitsOverruling(a),"Chain.Link");let c=Pr(i);return y(!c||O0(o,c,l=>o.carriedRival(l)),"Chain.Link"),
o.link(i,t)},this);return y(t.every(o=>o().every(i=>jn(...i))),"Chain.Signature"),Mn(e.slice(0,r).flatMap(sd)),s}link(e,t){let{named:r,signatures:s,begins:o,owner:i=this.owner,provisions:a}=y0(this,e);
y(r.group===this.group&&r.previous===this.last,"Chain.Link"),y(r.version===Yr,"Chain.Version"),t.push(s);let c=v.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,f=o?[...this.
tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new n(this.group,u,i,a,f,l,h)}};function I0(n){return n.flatMap(t=>qs(t)??[]).map(ra).flatMap(t=>[...t,...I0(t)])}function Qo(n){
let{hint:e,name:t,web:r}=n.value;return hn(e)&&tt(t,S.labelBytes)&&tt(r??"",S.addressBytes)&&jn(...qd(n))?n:null}function qd(n){return on(n.value.hint.server,v.card,n)}var as={request:500,tail:2e3},ei=[3e4,6e4],$d=[6e4,12e4],cs=5e3,El=[1500,2e3],sa=6e4,Wd=5e3,Ol=5e3;function qn(n){return 2e3<<Math.min(n,3)}function Gd(n,e=cs){return Math.min(20*2**Math.max(n-1,0),e)}
function oa(n,e){return Math.floor(n*e/65536)}var Sl=class{now;random;rest;group;decisions=[];wake=1/0;constructor(e,t,r,s){this.now=e,this.random=t,this.rest=r,this.group=s}decide(e){this.decisions.push(
[this.group,e])}hasCome(e){return e>this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+oa(t-e,this.random)}afterBackoff(e,t){let r=Gd(e,t),s=Math.max(r-cs*4/5,0);return this.
after([s,r-s])}};var _0=3,xS=1e3,vS=6e4;function bS(n,e,t){let r=n<_0?0:xS/2<<Math.min(n-_0,e==="Sole"?2:4);return r+oa(r,t)}var Al=class{reliance;due=0;spent=0;constructor(e){this.reliance=e}spend(e,t){this.spent=e-this.
due>vS?1:this.spent+1,this.due=e+bS(this.spent,this.reliance,t)}refund(e){[this.spent,this.due]=[Math.max(this.spent-1,0),e]}refill(){[this.spent,this.due]=[0,0]}};function B0(n){if(n.kind==="Chain")return{group:n.group,is_joining:!0};let e=n.kind==="ViaHome"&&n.request.kind==="Ask"?n.request.ask:null,t=(n.kind==="Ask"?n.value:e)?.value;if(t?.operation.kind!=="O\
pen")return null;let{joins:r,wants:s,tail:o}=t.operation;return t.via===null&&r.length+s.length===0&&o===null?null:{group:n.kind==="ViaHome"&&n.lookup.value.hints[0]?.server!==t.via?null:t.group,is_joining:r.
length>0}}function P0(n,e){return`c${e}${v.crowd({salt:e,...n}).slice(0,8)}`}var Vd=2**31-1;function xt(n,e){return Zt(new Promise(()=>{}),n,e).then(()=>{})}function Zt(n,e,t){return new Promise((r,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(r),Math.min(Math.max(e,0),Vd),null);t.addEventListener("abort",i),n.then(o(r),o(s)),t.aborted&&i()})}async function ht(n,e,t){t.throwIfAborted();let r=new AbortController;try{
return await Zt(Promise.race(n(r.signal)),e,t)}finally{r.abort()}}function F(){return new AbortController().signal}function $s(n,e){return Gd(n,e)*Math.random()}function Ml(n,e){return xt($s(n,3e4),e).
catch(()=>{})}async function Rl(n,e,t){for(let r=-1/0;n()>r;){r=n();for(let s of[r-performance.now(),e(),0])n()<=r&&await xt(s,t)}}var zd={first:350,margin:100,page:1e4},ls=S.statusPeriodMs*1.5,Ll=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?zd.page-ls:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,zd.margin):zd.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:r,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(r*7+t)/8,variation:(s*3+Math.
abs(r-t))/4}}},Tl=class{path;dueAt;budget;own=new AbortController;address;outcome;isLate=!1;wasTaken=!1;wasDropped=!1;byteBefore;constructor(e,t,r,s,o,i){this.path=e,this.dueAt=o,this.budget=i;let{own:a}=this;
this.address=r.address,this.byteBefore=e.lastBytes.get(r.address),e.open.add(this),a.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>a.abort(s.signal.reason),
{signal:a.signal}),this.outcome=this.run(t,{...r,signal:a.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:r,isInterim:s}){
let[{path:o,address:i},a]=[this,performance.now()],c=h=>{o.sample(h),this.wasTaken=!0,this.dueAt=Math.max(this.dueAt,performance.now()+2*h+S.firstStatusMs)},[l,f,u]=[0,!1,0];try{let h=Aw(e.call({...t,
connected:c}),p=>{l++===0&&t.lane==="live"&&o.sample(performance.now()-a),o.lastBytes.set(i,{at:performance.now()}),f||r?.(Math.max(p-u,0)),u=Math.max(u-p,0)}),d=async(p,m,g)=>{let w=performance.now()+
p+ls-S.statusPeriodMs,x=()=>Math.max(w,this.heardAt+ls),k=async A=>{for(let L=-1;L!==l;await g(A))await ht(q=>[Rl(x,()=>o.timeoutMs(),q),m(q)],1/0,A),L=l},O=await ht(A=>[h.next(),k(A)],1/0,t.signal);if(!O)
throw new Error("the tail fell silent");return O.value??null};for(let p=0;;p++){let{value:m}=await h.next();if(t.signal.throwIfAborted(),!m)throw new Error("the response had no answer");if(m.kind==="P\
roblem"&&m.value.kind==="Unavailable")throw jo(m.value);if((m.kind!=="Status"||p>0)&&this.budget.refill(),m.kind==="Status"&&(u+=4+re(Oc,m).length),f=!s?.(m,i)&&m.kind!=="Status",f)return{address:i,first:m,
next:d}}}catch(h){return this.wasDropped=t.signal.aborted,this.own.abort(),new nt(i,h,l>0)}}};var N0={bytesPerSecond:16e3,mostSeconds:4},kS=256,ti=class extends Error{},Cl=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let r=t.filter(a=>a.server===
e),s=[...new Set(r.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=kS&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new ia(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}refillBudgets(){for(let e of this.links.values())e.refillBudget()}},ia=class n{transport;server;addresses;isCrowded;path=new Ll;order=[];preferred=0;budget;dialled=new Set;constructor(e,t,r,s=!1){
this.transport=e,this.server=t,this.addresses=r,this.isCrowded=s,this.budget=new Al(s?"Spare":"Sole");let o=Math.floor(Math.random()*4294967295);for(let i=[...r];i.length>0;)i.push(...i.splice(0,o%i.length)),
o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new n(this.transport,this.server,[e])}isInLine(e=this.addresses){return e.some(t=>(this.transport.inLineUntil?.(this.server,t)??
0)>0)}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.dialled.delete(t),this.transport.disconnect?.(this.
server,t)}refillBudget(){this.budget.refill()}async call(e,t){let r=t.wanted?[re(oe(pt,ct),[Ic,re(bg,t.wanted)])]:[],s=Rt(Uint8Array.of(Ri),re(Cc,e),...r),[o,i]=[new Set,B0(e)],a=i?()=>P0(i,Ft(8)):void 0,
c=async f=>{for(let u=performance.now()+H0(s);;u=performance.now())await this.untilSilent(o,()=>u+ls,t,f),t.silent?.()},l=async f=>{for(;;)await xt(2*S.statusPeriodMs,f),this.isInLine([...o].map(({address:u})=>u))&&
t.inLine?.()};try{return await ht(u=>[this.ask({body:s,mark:a},o,t,u),c(u),l(u)],1/0,t.signal)}finally{for(let f of o)f.own.abort(),t.isErrand&&f.heardAt<0&&this.avoid(f.address)}}async ask({body:e,mark:t},r,s,o){
let[{path:i,server:a},{lane:c="live",isErrand:l,isUrgent:f}]=[this,s],u=new Map;for(let h=0,d=0;;){let m=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].filter(A=>!u.has(A)&&
![...r].some(({address:L})=>L===A)),g=this.budget.due-performance.now(),w=m.find(A=>g<=0||this.dialled.has(A)),x;if(w!==void 0){let A=((i.rtt?S.firstStatusMs:0)+i.timeoutMs())*2**Math.min(h,2),L=l?1/0:
this.isCrowded&&!f||c==="history"?ls:A-i.timeoutMs(),q=performance.now()+H0(e)+L,C=new Tl(i,this.transport,{server:a,address:w,lane:c,body:e,mark:t},s,q,this.budget);this.payFor(C),r.add(C),x=C}else if(r.
size>0)u.clear(),x={dueAt:performance.now()+$s(++d,2*S.statusPeriodMs),isLate:!1};else{let A=[...u.values()].every(q=>!q.wasHeard),L=u.size===0||A&&g<=S.statusPeriodMs;if(m.length===0||!L)throw new se(
[...u.values()]);await xt(Math.min(Math.ceil(g),S.firstStatusMs),o);continue}let k=A=>this.untilSilent(r,()=>x.dueAt,s,A),O=await ht(A=>[...[...r].map(L=>L.outcome.then(()=>L)),k(A)],1/0,o);if(O){let A=await O.
outcome;if(r.delete(O),!(A instanceof nt))return this.win(A,r);this.avoid(O.address),u.set(O.address,A);let L=A.cause instanceof Do&&r.size===0;if(l&&A.wasHeard||L||A.cause instanceof nl)throw new se(
[...u.values()])}else w!==void 0&&([x.isLate,h]=[!0,h+1],this.avoid(w))}}payFor(e){let[{address:t,outcome:r},s,o]=[e,performance.now(),!this.dialled.has(e.address)];o&&this.budget.spend(s,Math.floor(Math.
random()*65536)),this.dialled.add(t),r.then(i=>{if(!(i instanceof nt))return;let a=performance.now();!e.wasDropped&&!ot(i.cause,"Unavailable")&&this.dialled.delete(t);let c=!e.wasDropped&&(e.wasTaken||
i.wasHeard);o&&!c&&a-s<ls+this.path.timeoutMs()&&this.budget.refund(a)})}untilSilent(e,t,{lane:r},s){let o=({address:a,heardAt:c})=>Math.max(c+ls,this.transport.inLineUntil?.(this.server,a)??0);return Rl(
()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(r),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:r,address:s,isLate:o,heardAt:i}of t){r.abort();for(let a of this.path.
open)o&&i<0&&a.address===s&&a.own.abort(new ti);this.disconnect([s])}return e}};function H0({length:n}){return Math.min(Math.floor(n/N0.bytesPerSecond),N0.mostSeconds)*1e3}function Il(n){if(n.kind==="\
Problem")throw jo(n.value);return n}async function dn(n,e,t,r,s=0){let o="Silent",i=()=>{o="Waiting"};try{let a=async l=>(await xt(e,l),s>e&&r?.isInLine()&&await xt(s-e,l),!1);return await ht(l=>[n({signal:l,
isErrand:!0,heard:i}).then(()=>!0),a(l)],1/0,t)?{outcome:"Answered",errors:[]}:(r?.isInLine()&&i(),{outcome:o,errors:[new nt(`${r?.addresses}`,"no answer")]})}catch(a){let c=a instanceof se?a.errors:[
new nt(`${r?.addresses}`,a)];return{outcome:c.some(({cause:f})=>ot(f,"Busy")||ot(f,"Unavailable"))?"Waiting":"Failed",errors:c}}}var _l=2n**40n-1n,U0=2n**28n;function ni(n){return n&_l}function Qt(n){return Number(n>>40n)}function Ot(n){return BigInt(n.loss)<<40n}function Ht(n,e){let t=n.findLast(r=>r.position<=e);return t&&$t(
t.position)===$t(e)?t.index+(e-t.position):ni(e)}function hr(n,e,t){return D0(n,Ot(e),t)}function D0(n,e,t){let r=n.findLast(s=>s.index<=t);return r&&$t(r.position)===e?r.position+(t-r.index):e+t}function F0(n,e,t,r){
let s=n.filter(i=>$t(i.position)===$t(r));return n.length<ph&&s.length<dh&&j0(hr(n,e,t),r)}function j0(n,e){return $t(n)===$t(e)&&U0<=e-n&&e-n<3n*U0}var $t=n=>n-ni(n),Xd=n=>n.every((e,t)=>e>(n[t-1]??-1n)),
ur=class n{losses;base;jumps;static PLAIN=new n([],0n);constructor(e,t,r=[]){this.losses=e,this.base=t,this.jumps=r}fits(e){let[{losses:t,base:r,jumps:s},o]=[this,this.runs()],i=({start:a},c)=>{let l=o[c]?.
end??0n;return j0(l,a)||$t(l)<$t(a)&&t.includes(l)};return Xd([...t.map($t),r])&&Xd(s.map(({position:a})=>a))&&o.length===1+t.length+s.length&&Xd([...o.map(({index:a})=>a),e])&&o.slice(1).every(i)}get isPlain(){
return this.base===0n&&this.jumps.length===0}continues({base:e,losses:t,jumps:r}){return this.base===e&&`${this.losses}`==`${t}`&&r.every(({index:s,position:o},i)=>this.jumps[i]?.index===s&&this.jumps[i].
position===o)}before(e){let t=this.jumps.filter(r=>r.index<e||r.position<this.base);return new n(this.losses,this.base,t)}runs(){let{losses:e,jumps:t}=this,r=[...e.map($t),this.base].flatMap((s,o)=>{let i=Ht(
t,e[o-1]??0n);return[{index:i,position:s+i},...t.filter(({position:a})=>$t(a)===s)]});return r.map(({index:s,position:o},i)=>{let a=r[i+1];return{index:s,start:o,end:a?o+(a.index-s):this.base+_l}})}position(e){
if(e>_l)return BigInt(e);let{losses:t,jumps:r}=this;return D0(r,$t(t.find(s=>e<Ht(r,s))??this.base),e)}index(e){let t=this.runs().find(({end:r})=>e<r);return t?t.index+(e>t.start?e-t.start:0n):BigInt(
e)}has(e){return this.runs().some(({start:t,end:r})=>t<=e&&e<r)}survivors({start:e,end:t}){return this.runs().map(r=>({start:r.start>e?r.start:e,end:r.end<t?r.end:t})).filter(r=>r.start<r.end)}renumbered(e){
return this.position(this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let r=this.runs().map((i,a,c)=>({start:i.end,end:c[a+1]?.start??0n})).filter(({
start:i})=>i<this.base);if(e===t&&$t(t)<=this.base)return r.filter(i=>i.end>e);let[s,o]=[r.at(-1)?.end??0n,t|_l];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[...this.runs(),...e.runs()].
map(({index:r})=>r).sort((r,s)=>Number(r-s)).find(r=>this.position(r)!==e.position(r))??null}broughtBack(e){let t=e.parting(this);if(t===null||e.continues(this)||e.runs().every(o=>o.index<t))return null;
let[r,s]=[e.position(t),this.position(t)];return $t(s)>e.base?null:s>r?e.position(t):s}};function Bl(n,e){let t=e?rr(e.content):"Message";if(t!=="Message"&&t!=="Purge")return n;let r=t==="Purge"&&e&&e.version>=ft;return BigInt.asUintN(64,n+1n+(r?1n<<40n:0n))}function ri(n){return BigInt.asUintN(
40,n)}function Ws(n){return ri(n)-(n>>40n)}function Pl(n){return 1n<<BigInt(n)}function K0({level:n,start:e}){return e+Pl(n)}function SS(n,e){let t=[];for(let r=n;r<e;){let s=0;for(;r%Pl(s+1)===0n&&r+Pl(s+1)<=e;)s++;t.push({level:s,start:r}),r+=
Pl(s)}return t}var dr=class n{peaks;static EMPTY=new n([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?K0(e):0n}root(){let e=ce;for(let t of this.peaks)e=t.root??=v.treeRoot(
[e,t.hash]);return e}push(e,t=0){let r=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=r.at(-1);o?.level===s.level;o=r.at(-1))r.pop(),s={level:o.level+1,start:o.start,hash:v.treeNode([o.hash,
s.hash])};return new n([...r,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let r=SS(this.size,e);return r.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,r[i]?.level),this)}descendsFrom(e,t){
let r=this.peaks.map(K0).find(o=>o>=e.size);return(r===void 0?null:e.fill(r,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function q0(n,e,{position:t,peaks:r,...s}){let o=dr.EMPTY.fill(t,r);return y(o,"Link.Peaks"),{group:n,stream:e,tree:o,...s}}function aa(n){return{stream:n.stream,position:n.tree.size-1n,id:n.previous}}
function vt(n){return{stream:n.stream,position:n.position,id:v.commit(n)}}function Cn(n,e){return n.stream===e?.stream&&n.position===e.position&&n.id===e.id}function Nl(n,{header:e,peaks:t,closing:r},s){
if(n.position>=s.tree.size-1n||!Cn(vt(e),n))return!1;let o=dr.EMPTY.fill(n.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(n.id),r)}function Gs(n){return n.tenure+(n.class==="Seal"?1:
0)}function $0(n,e,t,r){let{stream:s,messages:o,time:i}=e,a=v.commit(e);return{group:n,stream:s,tree:t.push(a),previous:a,roots:r,messages:o,tenure:Gs(e),time:i}}function Yd(n,e,t,r){return y(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),y(v.state(r)===e.state,"Link.Roots"),$0(n,e,t,r)}function W0(n,{positions:e,subtrees:t,last:r,changes:s}){let o=e.start===n.tree.size?n.tree.fill(e.end-1n,t):
null;y(o,"Link.Peaks");let i=s.reduce(V0,n.roots);return r.kind==="Id"?{...n,tree:o.push(r.value),previous:r.value,roots:i}:(y(r.value.time>=n.time,"Link.Time"),Yd(n.group,r.value,o,i))}function G0(n,e){
y(e.time>=n.time,"Link.Time");let{group:t,stream:r,tree:s}=n,o=e.kind!=="Withheld";y(!o||Tr(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?rr(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>z(
r)&&(h==="Citation"||h==="Extensions");y(i!=="Message"||a.every(c),"Link.Roots");let l=OS(n.roots,a),f=o?an(t,r,e.entry):ce,u={stream:r,position:s.size,previous:n.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:n.tenure,time:e.time,class:i,messages:Bl(n.messages,o?e.entry:null),state:v.state(l),author:o?Tt(e.entry):e.author,entry:o?v.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:$0(t,u,s,l)}}var ES=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions","Timeouts","Preview"];function OS(n,e){let t=n,r=-1;for(let s of e){let o=ES.
indexOf(s.kind),i=V0(t,s);y(o>r&&v.state(i)!==v.state(t),"Link.Roots"),[t,r]=[i,o]}return y(t.citation>=n.citation&&t.members<bo,"Link.Roots"),t}function V0(n,e){switch(e.kind){case"Settings":return{...n,
settings:e.value};case"Roster":return{...n,roster:e.root,members:e.members};case"Bans":return{...n,bans:e.value};case"Invites":return{...n,invites:e.value};case"Channels":return{...n,channels:e.value};case"\
Citation":return{...n,citation:e.value};case"Extensions":return{...n,extensions:e.value};case"Timeouts":return{...n,timeouts:e.value};case"Preview":return{...n,preview:e.value}}}function Hl(n,e,t=v.statement){let r=n.tenures[e.value.tenure];return y(r,"Tenure"),y(e.value.group===n.group&&Bo(r.key,t,e),"Signature"),e}function Ul(n,e){let t=n.tenures[e.value.tenure]?.key,r=t&&e.
value.heads.length>1&&Bo(t,v.flatStatement,e);return Hl(n,e,r?v.flatStatement:v.statement)}function pn(n,e,t){y(t.value.tenure===n.current.number,"Tenure");let r=Hl(n,t);return y(r.value.request===e,"\
OtherRequest"),Mn(zc(r.value)),r}var AS=5;function z0(n,{tenure:e,time:t,signature:r},s){let o={group:n.group,tenure:e,time:t,request:null,heads:[],verdicts:[{kind:"Overloaded"}]};return e===n.current.
number&&Math.abs(t-s)<=AS&&Bo(n.current.key,v.statement,{value:o,signature:r})}function X0(n,e,t){return t.kind!=="Verdicts"||!t.value.value.verdicts.some(({kind:r})=>r==="Joined")?!1:(pn(n,v.ask(e),t.
value),!0)}function Dl(n){let e=Bt(n),t=e.at(-1);return t?.kind==="Offsets"?{verdicts:e.slice(0,-1),offsets:t.value}:{verdicts:e,offsets:e.map(()=>0n)}}function Y0(n,e){let{verdicts:t,offsets:r}=Dl(n);
return r[t.findIndex(s=>s.kind==="Committed"&&vt(s.value).id===e)]??0n}function J0(n,e,t){y(t.kind==="Verdicts","Shape");let r=pn(n,v.submit(e),t.value),{verdicts:s,offsets:o}=Dl(r);y(s.length===e.entries.
length&&o.length===s.length,"Shape");let i=e.entries.map((a,c)=>{let l=s[c];if(l?.kind==="Refused")return Ar(l.value);y(l?.kind==="Committed","Shape");let f=l.value;y(f.stream===a.stream&&f.entry===vw(
n.group,a),"Receipt"),y(f.class===rr(a.entry.content)&&f.author===Tt(a.entry),"Receipt"),y(!Q0(f)||a.entry.content.kind==="Decline","Receipt");let u=n.tenures[f.tenure],h=BigInt(f.position)+(o[c]??0n);
return y(u&&ni(h)===h,"Receipt"),{...vt(f),position:Ot(u)+h,index:f.position}});return{statement:r,results:i}}function fs(n,e,t){y(t.kind==="Verdicts","Shape");let r=pn(n,v.ask(e),t.value),[{heads:s},
o]=[r.value,Bt(r)];return y(s.length===0&&o.length===1,"Shape"),{statement:r,verdict:o[0]}}function Fl(n,e,t){let{statement:r,verdict:s}=fs(n,e,t);return y(s?.kind==="Refused"||s?.kind==="Handoff","Sh\
ape"),{statement:r,verdict:s}}function si(n,e,t){y(t.kind==="Verdicts","Shape");let r=pn(n,v.ask(e),t.value);return y(Bt(r).length===0,"Shape"),{statement:r}}function Jd(n,e=[]){return{kind:"Check",held:v.
heldHeads(n.map(({id:t})=>t).sort()),channels:e.toSorted()}}function Z0(n,e,t,r){y(r.kind==="Verdicts","Shape");let s=pn(n,v.ask(e),r.value),[{heads:o},i,{operation:a}]=[s.value,Bt(s),e];return i.length===
0?{statement:s,heads:o}:(y(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),y(a.kind==="Check"&&a.held===Jd(t).held,"Shape"),{statement:s,heads:t})}function Q0({state:n}){return n===ce}function ca({
verdicts:n}){return n.flatMap(e=>e.kind==="Committed"&&!Q0(e.value)?[e.value]:[])}function In({value:n}){return[...n.heads,...ca(n).map(e=>vt(e))]}var ey=32,MS=200n,pr=2n**64n-1n,la=E({stream:b,position:j,id:b,tenure:T}),jl=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:r,isOwn:s})=>s&&r===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:r})=>r!==e.id);this.streams.set(e.stream,[...t,e].sort((r,s)=>Number(r.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:r}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===r&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-S.entries))}remove(e,t){let r=this.
of(e).filter(s=>!t(s));if(r.length>0)this.streams.set(e,r);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===pr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,r){return this.of(e).filter(({position:s})=>t<=s&&s<r)}oldestWindow(e,t,r){
let s=this.within(e,t,r).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+MS);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var ty=4096,RS=E({record:b,position:j}),ny=E({losses:M(j),base:j}),Zd={read(n){let{losses:e,base:t}=ny.read(n);return{losses:e,base:t&~1n,jumps:t&1n?oc.read(n):[]}},write(n,{losses:e,base:t,jumps:r}){
ny.write(n,{losses:e,base:t+BigInt(r.length>0)}),r.length>0&&oc.write(n,r)}},Qd=({losses:n,base:e,jumps:t})=>new ur(n,e,t),ry=E({numberings:M(oe(b,Zd)),aside:M(oe(RS,la))});function sy(n,e){return(n.current.
loss>0||e.current.loss>0)&&!e.continues(n.current.record)}var Kl=class{numberings=new Map;undone=new Map;numbered=new Map;aside=[];numbering(e){return this.numberings.get(e)??ur.PLAIN}indexOf(e,t){return Ht(
this.numbering(e).jumps,t)}positionOf(e,{stream:t,position:r}){return hr(this.numbering(t).jumps,e,r)}setAside(e,t,r,s){let o=s?new Map(s.numberings):this.numberings;for(let[i,a]of[...t,...r].entries()){
let[c,l]=[e.tenures[a.tenure],a.statement?Y0(a.statement,a.id):0n];if(!c)continue;let f=i<t.length?hr(o.get(a.stream)?.jumps??[],c,a.position):Ot(c)+a.position+l;this.aside.push([{record:c.record,position:f},
a])}this.aside=this.aside.slice(-ty)}follow(e,{tip:t,numbering:r}){let[{stream:s},o]=[t,this.numbering(t.stream)];this.numbered.set(s,t.roots.settings);let i=o.continues(r)&&(o.parting(r)??t.tree.size)>=
t.tree.size,a=this.aside.filter(([c,l])=>l.stream===s&&LS(c,e,r));return a.length>0&&(this.aside=this.aside.filter(c=>!a.includes(c))),{survivors:a.map(([,c])=>c),rewind:i?null:this.renumber(s,r)}}followJump(e,t){
t.continues(this.numbering(e))&&this.renumber(e,t)}renumber(e,t){let r=this.numbering(e);t.isPlain?this.numberings.delete(e):this.numberings.set(e,t);let s=r.continues(t)?r.jumps[t.jumps.length]:void 0;
return s?(this.undone.set(`${e} ${s.position}`,t.position(s.index)),t.position(s.index)):t.broughtBack(r)}giveUp(e,t){return this.renumber(e,this.numbering(e).before(t)),this.numbering(e).position(t)}saved(){
return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:r}){let s=new Map(t.map(([c,l])=>[c,Qd(l)])),o={ours:new Map,theirs:new Map},i=e&&Ot(e.current);for(let c of new Set(
[...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??ur.PLAIN],u=f.continues(l)?f.jumps[l.jumps.length]:void 0,h=u&&this.undone.get(`${c} ${u.position}`);if(h!==void 0){o.theirs.
set(c,h);continue}let d=f.continues(l)||l.base!==i&&(f.base===i||f.base>l.base),p=d?this.renumber(c,f):l.broughtBack(f);p!==null&&o[d?"ours":"theirs"].set(c,p)}let a=new Set(this.aside.map(([,{id:c}])=>c));
return this.aside=[...this.aside,...r.filter(([,{id:c}])=>!a.has(c))].slice(-ty),o}};function LS({record:n,position:e},t,r){return t.has(n)&&r.has(e)}var fa=5e3,TS=2e3,oi=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;invite=null;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,r=()=>!1){
this.user=e,this.group=t,this.isServedAfter=r}want({tenure:e,last:t=null,web:r=null}){this.web=r,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!Fd(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let r=new Map([...t,...this.hints].map(s=>[ep(s),s]));this.hints=[...r.values()].slice(0,S.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let r=this.chain?.rival(e);if(!r)return this.take(this.merged(e),e.card);let s=this.chain?.contest(r.chain);if(s==="Wins")return this.take(r.chain,e.card);if(s==="Loses"){if(!this.
chain||!this.wanted||!r.chain.has(this.wanted))throw new or;return[this.wanted,this.leastTenure]=[null,0],this.take(this.chain,null)}if(this.evidence=r.evidence??this.evidence,(this.wanted&&Fd(r.chain,
this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(r.signer.number))return this.take(r.chain,e.card);throw this.wanted&&e.card&&hn(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),
new Ir(r.evidence)}merged(e){try{return Tn.merge(this.group,this.chain,e)}catch(t){let r=t instanceof Ee&&["Chain.Link","Chain.Conflict"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||
(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw r&&o?new Error("its chain continues another branch"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.
last);let r=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&sy(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();
let{server:o}=e.current;if(r&&r.server!==o&&this.expect(0,[r]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Qo(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){
let{homeHint:e}=this.user;return!e||this.hints.some(t=>ep(t)===ep(e))?this.hints:[...this.hints.slice(0,S.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.
hints]}get held(){return this.wanted?{known:0,last:this.wanted}:{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,r=[...this.card?[this.card.value.hint]:
[],...this.hints].slice(0,S.hints),{group:s,tenure:o}=this,{held:i}=this,a={user:t.public,home:e,group:s,...i,tenure:o,hints:r,certificate:t.credential},c=v.lookup(a);return this.signedLookup?.digest!==
c&&(this.signedLookup={digest:c,lookup:t.signed(v.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let r of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(
r);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw js(t)}searchLinks(){let e=this.user.links.to(ce,[{server:ce,web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[
e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let r=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:
{kind:"Chain",group:this.group,...this.held},s=Il((await e.call(r,t)).first);y(s.kind==="Chain","Shape");let o=this.chain?.rival(s.value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.
chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new or}async show(e,t=null){let r={kind:"Witness",group:this.group,chain:this.
known,statement:t};await dn(({signal:s})=>e.call(r,{signal:s}),TS,F())}async askOnce(e){let t=Math.min(fa,this.user.timeLimitMs),{errors:r}=await dn(({signal:s})=>this.ask(e,{signal:s}),t,F(),e);return e!==
this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),r}};function ep({server:n,addresses:e}){return`${n}@${e}`}function ii(n,e){let{joined:t,floor:r,demoted:s,naming:o}=n;return{...n,joined:e.position(t),floor:e.position(r),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function CS(n,e){
let{origin:t}=n;return{...n,origin:t&&{...t,position:e.position(t.position)}}}function IS(n,e){let t=n.naming&&{...n.naming,position:e.position(n.naming.position)};return{...n,naming:t,created:e.position(
n.created)}}var oy={Roster:ii,Bans:(n,e)=>e.position(n),Invites:CS,Channels:IS,Timeouts:n=>n};function iy(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,fs(n,e,t)];y(r.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,r.from+BigInt(S.ownSlots)];return y(i.every(([c],l)=>c>(i[l-1]?.[0]??
r.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function ay(n,e,t){y(t.kind==="Verdicts","Shape");let r=pn(n,v.ask(e),t.value),[{heads:s},o]=[r.value,Bt(r)];y(e.operation.kind==="Preview"&&o.length===1&&o[0]?.kind==="Preview","Shape");let{header:i,
texts:a,...c}=o[0].value;y(s.length===1&&Cn(vt(i),s[0])&&i.stream===e.group,"Head"),y(i.tenure+ +(i.class==="Seal")===n.current.number,"Tenure");let l=([h,d])=>d?Jc(h,d):[h,null],f=v.preview([l(a[0]),
l(a[1])]),u=a.every(([,h])=>h?.kind!=="Hash");return y(u&&Fh({...c,preview:f})===i.state,"Settings"),{statement:r,name:a[0][0],topic:a[1][0],members:c.members}}function tp({reader:n,requester:e},t){return[...n.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function ua(n,e,t){let{directory:r,reader:s}=n,o=r.chain?.rival(e),i=o&&r.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void r.learn(e);if(r.evidence=o.evidence,!t)return;let a=o.evidence?tp(n,o.signer.number):[];r.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new ze(o.evidence)}var mr=2n**64n-1n;function it(n){return{kind:"Before",end:mr,count:n}}function cy(n){return{kind:"MessagesBefore",start:0n,end:mr,count:n}}function Vs({kind:n}){return n==="From"||n==="MessagesFrom"}function ha({
kind:n}){return n==="MessagesFrom"||n==="MessagesBefore"}function ly({kind:n}){return n==="MessagesBefore"}function np(n,e){let t="start"in n?{...n,start:e(n.start)}:n;return"end"in t?{...t,end:e(t.end)}:
t}function zs(n,e,t){let r=a=>a<e?e:a>t?t:a,[s,o]=[np(n,r),BigInt(Math.min(n.count,S.slots))];if(s.kind==="From")return{start:s.start,end:r(s.start+o)};if(s.kind==="Before")return{start:r(s.end-o),end:s.
end};let i=Vs(n)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function fy(n,e,t){let r=Math.min(n.count,S.slots);return e-t>=r+S.pageOthers?0:Math.max(r-t,0)}var $n=120;function da({kind:n}){return n==="Message"?n:["Ban","Kick","Purge","Retract","Revoke"].includes(n)?"Removal":"Other"}function ql(n){return da(n)!=="Removal"&&!["Join","Accept","SetHome"].includes(
n.kind)}function $l(n){return!cn(n)&&!ln(n)&&n.kind!=="Create"}function _n({content:n,annex:e}){return cn(n)||n.kind==="Create"?null:e.turn}var gr=0;function uy(n,e){return n==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(n)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(n)?"Keep":n==="DeadlineTooFar"||n==="WrongTurn"?"\
Sign":"Fail"}function Wl(n){return!["DeadlinePassed","NotMember","Unsettled"].includes(n)}function hy(n,e){return e>1?"Split":n==="Length"||n==="Circles"?"Fail":"Keep"}var dy=["Lost","Doubtful","Unsee\
n","Kept"];function py(n,e,t){return!n||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function pa(n,e){return e!==null&&String(re(Un,n))===String(re(Un,e))}function my(n,e,t){return e<=n?"Keep":t?"Sign":
"Fail"}function gy(n){let e=n.findIndex(([t,r])=>t!==n[0]?.[0]||r!==n[0][1]);return e<0?n.length:e}function wy(n,e){return(Number(n.isDiscarded)-Number(e.isDiscarded)||n.signings-e.signings||n.changes-
e.changes)>0}var _S=he({Waiting:{},Sent:{record:b,position:gt},Refused:{refusal:bc},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Bh}}),BS=E({position:gt,time:T,stream:b,record:b}),rp={id:me,number:j,signings:T,
changes:T,stream:b,authorHash:b,since:gt,lastDeadline:T,status:_S,addressed:B(_t)},yy=E({...rp,isPlain:pe,kind:It("Message","Removal","Other"),unanswered:B(gt),intent:B(Un),landings:M(BS),isMoot:pe,judged:B(
b),isTold:pe}),Xs={addressed:null,intent:null},Gl={...Xs,status:{kind:"Discarded"}},sp={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function ma(n,e){let{stream:t,entry:r}=e,
s=Tt(r);return{...sp,id:n??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:r.deadline,status:{kind:n===null?"Unknown":"Waiting"},addressed:e,isPlain:n===null,kind:da(r.content)}}
var us=({isPlain:n,id:e})=>`${Number(n)}${e}`,dt=({status:n})=>n.kind==="Waiting",hs=({addressed:n})=>n?.entry.deadline??gr,ds=n=>hs(n)!==gr,wr=n=>At(n)?.kind==="Create",xy=n=>wr(n)||!At(n)&&n.kind===
"Other";function At({addressed:n,intent:e}){return n&&(e??n.entry.content)}function mn({addressed:n}){return n!==null&&rr(n.entry.content)==="Purge"}function Ys({status:n,isMoot:e,isTold:t}){return!["\
Waiting","Sent","Discarded"].includes(n.kind)&&!e&&!t}function Vl(n){let e=At(n);return e?.kind==="Message"?e.body.length:e?.kind==="Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.
value?.length??0:0}function Wn({addressed:n}){return{unanswered:null,addressed:!n||n.entry.deadline===gr?n:{...n,entry:{...n.entry,deadline:gr}}}}function ga(n){return["Join","Accept"].includes(At(n)?.
kind??"")}function zl({addressed:n}){if(n?.entry.content.kind!=="Join")return{...Xs,isMoot:!0};let[{stream:e,entry:t},r]=[n,n.entry.content];if(!r.profile.name)return{};let s={...r,profile:{...r.profile,
name:""}},o={...t.annex,covers:t.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:e,entry:{...t,content:s,annex:o,deadline:gr}}}}function Xl({status:n},{position:e,stream:t,record:r}){
return n.kind==="Discarded"?{}:{status:{kind:"Sent",record:r,position:e},stream:t,isTold:!1}}function wa(n,e){let{position:t,stream:r,record:s}=e;return n.some(o=>o.position===t&&o.stream===r&&o.record===
s)?n:[...n,e].sort((o,i)=>Number(o.position-i.position))}function vy(n,e){let t=({status:a,signings:c,changes:l})=>({isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[r,s]=wy(t(n),t(e))?[n,e]:[
e,n],o={...r,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.landings.reduce(wa,o.landings),isMoot:o.isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...Xs}));let i=a=>[a.number,a.
signings,a.changes,a.status.kind,a.addressed?.entry.signature,hs(a),a.unanswered,a.landings.length,a.isMoot,a.judged,a.isTold].join();return i(o)===i(n)?n:o}var ya=E({commits:gt,messages:gt});function ai(n){return{...n,isLeft:!0}}function Gn(n){return{commits:n,messages:n}}function ky(n,e,t,r,s,o){let i=a=>s.reduce((c,{position:l})=>Ht(o,l)===Ht(o,c)?l+1n:
c,a);switch(e){case"Full":return{commits:r,messages:Xe(r,n.messages)};case"Messages":return{commits:n.commits<n.messages?n.commits:i(t),messages:r};case"Heads":{let a=i(n.commits);return{commits:a,messages:Xe(
a,i(n.messages))}}}}function Sy(n,e){return e&&n!=="Full"?"Messages":"Full"}function Ey(n,e,t,r){return r?t<e.messages&&!(n.commits<=t&&t<n.messages):t<e.commits}function op({commits:n,messages:e},t){
return{commits:$e(n,t),messages:$e(e,t)}}function ip({commits:n,messages:e},t){return{commits:Xe(n,t),messages:Xe(e,t)}}function Js(n,e,t=e){return n&&{...n,...op({...n,commits:$e(n.commits,t)},e)}}function Oy(n,e){
return n&&{...n,commits:e.renumbered(n.commits),messages:e.renumbered(n.messages)}}function ap(n,e,t){return by(e,n)?t:by(t,n)||PS(e,n)?e:NS(e,t)}function by(n,e){return n?.commits===e?.commits&&n?.messages===
e?.messages&&n?.isLeft===e?.isLeft}function PS(n,e){return!n||!e?e!==void 0&&!e.isLeft:n.commits<e.commits||n.messages<e.messages}function NS(n,e){if(!n||!e)return n??e;let t={commits:Xe(n.commits,e.commits),
messages:Xe(n.messages,e.messages)};return[n,e].some(r=>r.isLeft&&r.messages===t.messages)?ai(t):t}function $e(n,e){return n<e?n:e}function Xe(n,e){return n>e?n:e}var Ay=n=>ds(n)||n.landings.length>0;function HS({streams:n},e){return n.find(({state:t})=>t.head.stream===e)}function US({storedMember:n,numbering:e},t){return n.floor<=e.index(t+1n)}var Yl=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:r,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(Ay);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,fresh:new Set,failures:[]};if(!o)return i;let a=await r.probe(F());if(await this.parts.erasures.readUnfollowed(a),i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.
reviewed=i.breaks;for(let c of e.due())this.takeUp(c);for(let[c,l]of e.queues()){let f=l.filter(Ay);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){
if(u instanceof se)throw u;i.failures.push(u)}}return i}takeUp(e){let{record:t,fates:r,user:s}=this.parts.requester,o=r.of(e)==="Doubtful"?"Unknown":"Lost";t.change(e,r.judging(mn(e)||!s.asksBeforeRepeating&&
At(e)?"Waiting":o))}hasMetLoss(e){let{chain:t,fates:r,user:s}=this.parts.requester,o=e.addressed&&e.unanswered!==null&&ds(e)?_n(e.addressed.entry):null;return s.asksBeforeRepeating&&e.kind==="Message"&&
o!==null&&o!==t?.epoch&&!r.isJudged(e)}async search(e,t,r,s){let{reader:o,requester:i}=this.parts,a=HS(r,e)??await this.parts.erasures.readChannel(e,r);if(a&&(await this.readFor(e,t,s),a=await o.read(
e,{kind:"From",start:0n,count:0},F())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.latest(f);if(!u||!dt(u)||u.signings!==f.signings)continue;let h=At(u);if(u.isMoot||
!h){c.change(u,{status:{kind:"Lost"},isMoot:!0});continue}if(this.hasMetLoss(u)){c.change(u,l.judging("Unknown"));continue}let d=ln(h)?0:hs(u),p=my(d,r.statement.value.time,this.isWhole(u,a)),m=!a&&ga(
u)?u.unanswered:null;p==="Sign"?c.change(u,{...Wn(u),unanswered:m}):p!=="Keep"&&c.change(u,{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let r=At(e)?.kind;return mn(e)&&e.judged?!0:t?e.unanswered===
null||US(t,e.unanswered):ga(e)?!0:r==="Create"?!e.isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,r){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,
c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:w})=>{let x=this.searched.get(m);return x?.breaks===r&&x.stream===e?x.next:$e(
g,(w&&i.retractedBy(w.entry)?.unanswered)??g)},u=l.map(f).reduce($e),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(hs)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.
pages(e,u,2n**64n-1n,F(),{ofMessages:p}))if(this.parts.erasures.noteCommits(r,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.searched.keys())i.find(m)||this.
searched.delete(m);for(let{authorHash:m}of h)this.searched.set(m,{breaks:r,stream:e,next:u})}};var DS=8,cp=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function My({reader:n},e,t){let r=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;r.length>0;){let s=r.splice(0,DS),o=await Promise.all(s.map(i=>n.read(
e,{kind:"From",start:i,count:1},F()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&mw(a))throw new cp(i)}}async function Jl(n,e,t){let[r,s]=[
n.requester.losses.numbering(e),[]];for(let o of t)for(let i of r.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await FS(n,e,i.start)||s.push(i);return s}async function FS({reader:n},e,t){let{page:[
r],state:s,member:o}=await n.read(e,{kind:"From",start:t,count:1},F());if(r?.position!==t)return t<o.floor;if(!r.entry?.annex.covers.some(Boolean))return!1;let{author:i,content:a}=r.entry;if(a.kind===
"Channel"){for await(let{rows:l}of n.list(e,"Channels",F()))if(l.some(([,{naming:f}])=>f?.position===r.index))return!0;return!1}return(await n.members(e,[i],F())).get(i)?.naming?.position===t||s.settings.
namings.some(l=>l?.position===r.index)}function xa({reader:n,requester:e},t){let r=n.heads.get(t),s=r&&e.chain?.tenures[r.tenure];return s?e.losses.positionOf(s,r):0n}async function lp(n,e,t,r){let[{record:s,fates:o},i]=[n.requester,At(e)];
if(!e.addressed||!i)return;let{signer:a}=e.addressed.entry.annex;if((a.kind==="Certified"?a.value.number:0)<n.user.key.keys.number&&e.landings.length>0&&(i.kind==="Offer"||i.kind==="Invite"&&!jS(s.all(),
i.key)))return s.change(e,{status:{kind:"Lost"},isMoot:!0});let l=KS(n,e)??await qS(n,e,{...e.addressed.entry,deadline:t,content:i});if(r!==n.requester.breaks)return;if("kind"in l)return s.change(e,{...o.
judging("Lost"),status:l,isTold:l.kind==="Lost"});let[f,u]=[Ry(n,e.stream,l),wr(e)?0n:xa(n,e.stream)];s.change(e,{addressed:f,stream:f.stream,authorHash:Tt(f.entry),intent:l.content===i||pa(l.content,
i)?null:i,since:e.signings>0||e.isPlain?$e(e.since,u):u,unanswered:u,lastDeadline:t,signings:e.signings+1})}function jS(n,e){let t=n.map(At).findLast(r=>r?.kind==="KeepInvite"&&r.key===e);return t?.kind===
"KeepInvite"&&t.is_lasting}function KS({reader:n,requester:e,directory:t},{isPlain:r,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)==="Unseen";return r||n.heads.has(s)||!e.record.all().some(
o)?null:{kind:"Refused",refusal:n.heads.has(t.group)?"NoAccess":"NotMember"}}function Ry({user:{key:n},directory:{group:e}},t,r){let s={...r,annex:{...r.annex,signer:n.signerOf(r.content,t===e)}},o=s.
content.kind==="Create"?Cr(e,s):t;return{stream:o,entry:{...s,signature:n.sign(an(e,o,s))}}}async function qS(n,e,t){let[{requester:r,reader:s},{stream:o}]=[n,e],[{chain:i,record:a},c]=[r,r.losses.numbering(
o)],l=i!==null&&!c.isPlain&&c.base===Ot(i.current),[{content:f,salt:u,deadline:h},d]=[t,$l(t.content)?i?.epoch??0:null];if(f.kind==="Purge"&&l){if(f={kind:"Purge",ranges:await Jl(n,o,f.ranges)},f.ranges.
length===0)return{kind:"Lost"}}else if(f.kind==="Retract"&&l&&!c.has(f.position)){let p=a.retractedBy(t)?.landings.find(m=>c.has(m.position))?.position;if(p===void 0)return{kind:"Lost"};f={...f,position:p}}else if(cn(
f)){let{pass:p}=t.annex,m=p===null||p<=h-$n;m||(h=Math.min(h,p));let g=await r.turnFor(o,f,{pass:p,isOver:m});if(typeof g=="string")return{kind:"Refused",refusal:g};let w=e.unanswered!==null||r.fates.
of(e)!=="Lost";if(ga(e)&&w&&g>(t.annex.turn??-1))return{kind:"Lost"};d=g}else if(f.kind==="Create"&&o!==n.directory.group)d=i?.current.number??null;else if(ln(f)){let{state:p}=await s.read(o,it(0),F());
u=u.slice(0,16)+Qc(p.tip.tree.size).slice(16)}return{...t,content:f,salt:u,deadline:h,annex:{...t.annex,turn:d}}}function Ly(n,{addressed:e,landings:t},r){if(!e)return!1;let[{stream:s,entry:o},{chain:i,
losses:a}]=[e,n.requester];if(r==="StaleChain"&&o.content.kind==="Create")return o.annex.turn!==i?.current.number;if(r==="StaleChain")return _n(o)!==null&&_n(o)!==i?.epoch;if(r==="WrongKey")return t.length>
0&&Ry(n,s,o).entry.signature!==o.signature;let[{content:c},l]=[o,a.numbering(s)];return r!=="NoSuchTarget"||l.isPlain?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!pa(c,{...c,ranges:c.ranges.
flatMap(f=>l.survivors(f))})}var $S=49152,WS=4,GS=5,Ql=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Yl(e)}async rounds(e){let t;for(let[r,s]=[e.work(),0];r>0;r=e.work())if(t=(await this.round(e)).at(-1),s=e.
work()<r?0:s+1,s>GS)throw new se([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),t??null}async round(e){let[{requester:t,keeper:r},s]=[this.parts,await this.reviewer.
review(e)];await this.signFronts(e,s);let o=new Set(Zl(e,s).flat().filter(ds));if(await r.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=Zl(e,s).map(l=>Ty(l,f=>o.has(
f))).values(),a=[],c=async()=>{for(let l of i)await this.send(l,s).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:WS},c)),await r.persist(),s.failures.length>0)throw s.
failures[0];if(e.held().length>0)throw new fn;return a}async signFronts(e,t){let{requester:r,reader:s}=this.parts,o=()=>[...e.queues()].flatMap(([a,c])=>s.heads.has(a)||c.every(wr)?[]:a);if((!r.time.isKnown||
!t.hasSnapshot&&o().length>0)&&await s.probe(F()),s.heads.has(this.parts.directory.group))for(let a of o())await this.parts.erasures.readChannel(a);let i=r.deadline();for(let a of Zl(e,t))try{for(let c of a.
filter(l=>!ds(l)))c.signings===0&&t.fresh.add(c.authorHash),await lp(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.push(c)}for(let a of Zl(e,t).flat().filter(ds))r.record.change(
a,{unanswered:a.unanswered??xa(this.parts,a.stream)})}async send(e,t){let[{requester:r,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.makeRoomForReceipt(o.stream,F(),performance.now());let i=e.flatMap(
({addressed:c})=>c??[]),a;try{a=await r.submit(i,{signal:F()},!0)}catch(c){if(!(c instanceof yt))throw c;let l=hy(c.quota.kind,e.length);if(l==="Keep")throw c;return l==="Fail"&&r.record.change(o,{status:{
kind:"OverQuota",quota:c.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[c,l]of a.entries())typeof l=="string"?await this.noteRefusal(e[c],l,t):this.parts.spotChecks?.noteReceipt({...l,position:l.
index});return await this.parts.erasures.notePurged(i,a),a.filter(c=>typeof c!="string")}async noteRefusal(e,t,{breaks:r,fresh:s}){t==="NoSuchTarget"&&e.addressed?.entry.content.kind==="Purge"&&await this.
parts.reader.read(e.stream,it(0),F()).catch(()=>{});let[{record:o},i]=[this.parts.requester,uy(t,Ly(this.parts,e,t))];i==="Renew"?(r!==this.parts.requester.breaks&&s.has(e.authorHash)?o.change(e,this.
parts.requester.fates.judging("Waiting")):await lp(this.parts,e,hs(e),r),this.parts.hastenOutbox()):i==="Sign"?o.change(e,{...Wn(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):i==="Fail"&&o.change(
e,{...t==="NotMember"?{}:Wn(e),status:{kind:"Refused",refusal:t}})}};function Ty(n,e){let t=n.findIndex(r=>!e(r));return n.slice(0,t<0?void 0:t)}function Zl(n,{searched:e}){let t=r=>[hs(r),r.addressed&&
ds(r)?_n(r.addressed.entry):null];return[...n.queues().values()].map(r=>{let s=0;return Ty(r.slice(0,Math.min(gy(r.map(t)),S.entries)),o=>{let i=s<$S;return s+=Vl(o),i&&!o.isMoot&&(o.landings.length===
0||e.has(o.authorHash))})})}var VS=32,zS=32;function up({tenures:n}){return n.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var Cy=E({edition:T,loss:T,start:j,dates:M(oe(j,T)),rises:M(oe(j,ya))}),fp=n=>Ot({loss:n}),Zs=class n{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:r,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,r,[...s],[...o]]}noteDelivery(e,t){this.start=$e(this.start,e);let r=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[r];s?.[0]!==e&&(s?.[1]===t&&Qt(s[0])===Qt(e)?this.dates[r]=[e,t]:this.dates.splice(r+1,0,[e,t]),this.dates.length>VS&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([r,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return Qt(i)===Qt(r)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:r}){let s=([a,c])=>a-e||c.commits-t||c.messages-r;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:r}]);let[o,i]=this.rises;o&&i&&this.rises.length>zS&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([r])=>r<=e)+1);return t&&this.edition++,t}get end(){
return(this.dates.at(-1)?.[0]??-1n)+1n}settle(e){[this.loss,this.edition]=[e,Math.max(this.edition+1,e*2**16)]}hasMet({start:e,end:t}){return this.dates.some(([r])=>e<=r&&r<t)}settleShown(e,t){let r=[
{start:0n,end:t.position(0n)},{start:fp(e+1),end:fp(Qt(this.dates.at(-1)?.[0]??0n)+1)}].filter(s=>this.hasMet(s));return this.dates=this.dates.filter(([s])=>t.has(s)),this.settle(e),r}settleUnseen(e){
let t=c=>c===0||e.some(([l])=>l===c),r=t(this.loss)?this.loss:0,s=([c,l])=>t(Qt(c))&&e.every(([f,u])=>f<=Math.max(Qt(c),r)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);
this.settle(e.at(-1)?.[0]??0);let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:fp(Qt(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new n(e):this;
this.start=$e(this.start,e.start);for(let r of e.dates)this.noteDelivery(...r);for(let r of e.rises)this.noteRise(...r);return this}};var XS=1024,Qs=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[r,s]of[...t.left,...t.cursors])this.set(r,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[r]=this.left.keys();if(r&&this.left.size>XS)for(let s of[this.left,this.trails])
s.delete(r)}rewind(e,t,r){this.set(e,Js(this.progress(e),t,r))}mergeTrails(e){for(let[t,r]of e)this.trails.set(t,this.trails.get(t)?.merged(r)??new Zs(r))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},hp=class extends Qs{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(r=>{let s=r.
get(e)??new Zs({loss:this.loss,start:t});return r.set(e,s),s})}noteDelivery(e,t){for(let r of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)r.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:r}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
Js(this.progress(s),t.position):this.progress(s);r.set(s,ap(o,r.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,r){super.rewind(e,t,r),this.bases.has(e)&&this.bases.set(e,Js(this.bases.get(e),t,r))}},
ci=class{kept=new Qs;released=new Qs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new hp(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new Qs,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,ai(t))}rewind(e,t,r=t){this.rewinds.set(e,Js(this.rewinds.get(e),t,r)??{commits:r,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,r)}renumber(e,t){for(let r of[this.kept,this.released,this.session])r?.rewind(e,t,t)}merge(e,t){for(let[o,i]of t?.ours??[])this.renumber(
o,i);let r=this.isCleared?[this.released]:[this.kept,this.released],s=new Map(e.trails);for(let[o,i]of[...e.left.map(([a,c])=>[a,ai(c)]),...e.cursors]){let[a,c]=[this.rewinds.get(o),t?.theirs.get(o)],
l=c===void 0?i:Js(i,c),f=a===void 0?l:Js(l,a.messages,a.commits);for(let u of r){let[h,d]=[u.trails.get(o),s.get(o)],p=h&&d?d.edition-h.edition:0;p>0?u.set(o,f):(p===0||!u.progress(o))&&u.set(o,ap(void 0,
u.progress(o),f))}}for(let o of r)o.mergeTrails(e.trails)}release(){this.released=new Qs(this.kept)}saved(e="kept"){return{...this[e].saved(),isResumed:this[e].isResumed}}};function Iy({invites:n,pass:e}){return e?e.proofs.map(({stream:t})=>t):n.map(([t])=>t)}function dp({group:n,invites:e,pass:t},r){if(t&&t.user!==r)throw new N("PassInvalid");return t?t.proofs.map(({stream:s,
invite:o,proof:i})=>[s,{invite:o,proof:i,pass:t.until}]):e.map(([s,o])=>{let i=new et(o);return[s,{invite:i.public,proof:i.sign(v.admission({group:n,stream:s,user:r})),pass:null}]})}function _y(n,{recovery:e,appointment:t,number:r,key:s,signature:o}){return[[n,v.appointment([n,e]),t],[e,v.certificate({user:n,number:r,key:s}),o]]}function By({author:n,content:e,annex:{signer:t},signature:r},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?_y(n,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?_y(e.user,e.certificate):[]];if(e.kind==="Rehome"){let{user:l,recovery:f,residence:u}=e;a.push(
[f,v.residence({...u,user:l}),u.signature])}let c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??n,s,r],...a.filter(c)]}var YS={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed",Locked:"locked",Previewed:"previewed"};function ef(n,e){let{content:t,version:r}=e;if(t.
kind==="Create")return{...n,guarded:r>=ft};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...n,[YS[o]]:i}}return n.heir&&(t.kind==="PassOwnership"||sr(e)===n.heir)?
{...n,heir:null}:n}function Py(n){if(n.kind==="Channel")return n.value.kind!=="Archive";if(n.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(n.
kind);let{kind:e,value:t}=n.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function pp(n){return n.kind!=="Purge"?n.kind==="Set"&&n.value.kind==="RetentionS":n.ranges.reduce((e,{start:t,end:r})=>e+
r-t,0n)>S.purgePositions}function tf(n){return n.kind!=="Set"?["SetRole","PassOwnership","KeepInvite"].includes(n.kind):n.value.kind==="Rule"&&["Guarded","Heir","Closed","Previewed"].includes(n.value.
value.kind)}function Ny(n,e,t){return n.closed&&Py(e)?"GroupClosed":n.locked&&t==="Member"&&Py(e)?"Locked":n.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":n.guarded&&t!=="Owner"&&pp(e)?"Guard\
ed":null}function Hy({content:{kind:n},annex:e}){return n==="Message"||["Join","SetName","SetProfile"].includes(n)&&e.covers[0]?.kind==="Salt"}var nf=n=>[`Owner ${n}`,`Moderator ${n}`];function rf({author:n,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:pp(e)?`Eraser ${n}`:tf(e)?`Owner ${n}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${n}`:null}function Fy(n,e){if(!e?.startsWith("Eraser"))return n.has(e);let t=r=>n.has(e.replace("Eraser",r));return t("Owner")||t("Moderator")&&n.has("Unguarded")}function jy({author:n,content:e}){
if(e.kind==="Create")return e.history==="Full"?nf(n):[...nf(n),"Floor"];if(e.kind==="PassOwnership")return nf(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:ln(e)?["Floor"]:[]}function Uy({
author:n,content:e}){let t=`Moderator ${n}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${n}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${n}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function JS(n,{joined:e,joined_at:t}){return jy(n).includes("Floor")&&bw(n)<e&&n.deadline<=t+S.deadlineS}function Ky({group:n,
records:[e]},t){let r=e?.kind==="Genesis"?e.charter.value.salt:"";return tl(t===n?r:t)}function Dy(n,e,t,r){let[{group:s,records:o,tenures:i},a]=[n,e!==n.group&&!z(e)],c=Ky(n,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(nf));if(z(e))for(let p of r??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},w]=[p,Uy(p)];return w?w[1]===null||f.has(w[1]):g.kind==="Create"?a?Cr(s,p)===e:m===i[0]?.owner:Fy(f,rf(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=Uy(p),g=m?[m[0]]:jy(p);y(g.length>0&&d(p),"Warrant");for(let x of g)f.add(x);let w=p.content.kind==="PassOwnership"?p.content.user:
sr(p)??p.author;h||=f.has(`Owner ${w}`)&&[f,r].some(x=>x?.has(`Gone ${w}`))}return f}function ZS(n,e,t){if(z(n)){let r=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return r<
0?t.length:r}return e?Math.max(0,t.findIndex(({content:r})=>r.kind==="Create")):0}function qy(n,e,t,r,s){let[o,i]=[e!==n.group&&!z(e),Ky(n,e)],c=(!o||i!==null||t?.floor===0n?r:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[rf(h)]:[]);if(t?.floor&&i==="Full"&&y(s.some(h=>JS(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=ZS(e,o&&i!==null,s),f=l>0||z(e)?Dy(n,n.
group,s.slice(0,l)):void 0,u=Dy(n,e,s.slice(l),f);return y(c.every(h=>Fy(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?n.group:e,entry:h}))}function sf({stream:n,index:e,id:t}){return{stream:n,position:e,id:t}}function*mp(n,e){for(let t=0;t<e&&n.left>0;t++){let r=n.left>=2?n.number(2):Number.POSITIVE_INFINITY;if(r>n.left)return yield null;
yield n.take(r)}}function $y(n){return n.kind!=="Withheld"&&n.changes[0]?.kind==="Settings"}function gp({entry:n},e){y(n?.content.kind!=="Expire"||n.content.retention_s===e.retention_s,"Entry")}function wp({
entry:n,index:e},{losses:t,jumps:r}){if(n?.content.kind!=="Missing")return;let{ranges:s}=n.content,o=Ht(r,s[0]?.start??0n)/BigInt(S.missingRanges),i=a=>a<e&&e-a-1n<=o;y(t.some(a=>s.every(({end:c})=>c<=
a)&&i(Ht(r,a))),"Entry")}var ps=class{chain;jumps;signed=[];proofs=[];isOwedASlot=!1;isBeyond=!1;constructor(e,t=[]){this.chain=e,this.jumps=t}checkUnderstood(){if(this.isBeyond)throw new ut}skip(e,t,r,s=!1){
y(r!=="Full"&&!this.isOwedASlot,"Skipped");let o=W0(e,t);this.isOwedASlot=t.last.kind==="Id",y(o.stream===e.stream,"Head"),y(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,o.messages],c=r==="Heads"||
s&&Ws(a)===Ws(i),l=a===i||c&&ri(a)>ri(i);return y(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,r=S.slots){return this.linkEach(e,[...mp(new xn(t),r+1)],r)}linkEach(e,t,r){y(t.length>=1&&
t.length<=r,"Range");let s=e,o=t.map(i=>{y(i,"Malformed");let a=Te(ig,i);y(!(this.isOwedASlot&&$y(a)),"Skipped"),this.isOwedASlot=!1;let c=G0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[l.tenure]];s=c.tip,y(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:A})=>A==="Roster"),w=l.class!=="Message"&&
l.class!=="Purge"&&!$y(a);this.isBeyond||this.takeJump(u,d,a);let x=hr(this.jumps,u,d),k={stream:h,position:x,index:d,id:p,header:l,settingsRoot:m,isSkippable:w,changesRoster:g};if(a.kind==="Withheld")
return{...k,entry:null,purge:x-d+a.purge};let{content:O}=a.entry;if(O.kind==="Loss"){let A=u.copied!==null&&u.number>f.number;y(A&&O.first_lost===hr(this.jumps,f,d),"Tenure")}return this.isBeyond||=Po(
a.entry).some(Qn),this.isBeyond||this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),Object.assign(k,{entry:a.entry,purge:a.kind==="Full"?null:x-d+a.purge})});return{tip:s,commits:o}}takeJump(e,t,r){
let s=r.kind==="Withheld"?null:r.entry.content,o=s?.kind==="Jump"?s.position:void 0;o!==void 0&&t>(this.jumps.at(-1)?.index??-1n)&&(y(F0(this.jumps,e,t,o),"Entry"),this.jumps=[...this.jumps,{index:t,position:o}]);
let i=this.jumps.findLast(a=>a.index<=t);y((i?.index===t?i.position:void 0)===o,"Settings")}checkEntry(e,t){let{content:r}=e,{group:s,tenures:o}=this.chain;if(y(e.version>=er&&e.version<=So,"Malformed"),
y(Sw(s,e,t),"Entry"),r.kind==="Purge"||r.kind==="Missing"){let a=r.ranges.map(({start:c,end:l})=>({start:Ht(this.jumps,c),end:Ht(this.jumps,l)}));y(cd(a),"Entry")}if(r.kind==="Loss"&&r.owner&&y(t.stream===
s&&r.owner.user===o[t.tenure]?.owner,"Entry"),y(!Wi(r)||e.author===o[t.tenure]?.key,"Author"),r.kind!=="Seal")return;let i=o[t.tenure+1];y(r.position===t.position&&r.previous===t.previous,"Seal"),y(!i||
r.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:r},s=!1){let[o,i]=[[],new xn(t.slots)],a=q0(this.chain.group,e,t.opening);for(let l of mp(new xn(r),1/0)){y(l,"Malformed");let f=Te(_h,
l),u=Math.min(Number(f.positions.start-a.tree.size),S.slots+1),h=this.linkEach(a,[...mp(i,u)],S.slots-o.length);o.push(...h.commits),a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),
S.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,r=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(e.stream,{span:t,skips:r},s);return y(e.tree.descendsFrom(o.tree,
t.closing),"Head"),this.checkUnderstood(),i}single(e,t){let[r,...s]=this.span(e,t);return y(r&&s.length===0,"Shape"),r}justify(e,t,r,s){y(r.purges.length<=s.length,"Shape");let o=r.purges.map(u=>this.
single(e,u));yp(s,o);for(let u of[...s,...o])wp(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&gp(u,t);let[i,a]=[r.span.opening.position,s.at(-1)?.index??0n],c=({index:u})=>i<=u&&u<a,l=o.filter(
c).map(u=>{let h=s[s.findIndex(({index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(u=>[u.index,u]));return s.splice(0,s.
length,...[...f.values()].sort((u,h)=>Number(u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,r,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of qy(this.chain,e,t,r,s)){let{author:c,content:l}=a;
this.signed.push({entry:a,digest:an(o,i,a)}),l.kind==="Join"&&this.proofs.push([l.invite,v.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,t=this.signed.flatMap(({entry:r,
digest:s})=>By(r,s,e));return y(await Vc([...t,...this.proofs]),"Author"),C0}};function of({position:n,index:e},t){return t-(n-e)}function af(n,e){return n.purge===null?n:{...n,purge:e.position(of(n,n.
purge))}}function yp(n,e=[]){let t=new Map([...n,...e].map(r=>[r.index,r]));for(let r of n){if(r.purge===null)continue;let s=t.get(of(r,r.purge));y(s&&Vy(s,r),"Withheld")}}function Wy(n){let e=({header:t,
entry:r},s)=>{let o=n[s-1];return o&&Bl(o.header.messages,r)!==t.messages};return n.filter(e).at(-1)}function Gy(n){let e=n.filter(({header:t})=>t.class==="Purge");return n.map(t=>{let r=t.entry&&e.find(
s=>cf(s,t));return r?{...t,entry:null,purge:r.position}:t})}function Ur({entry:n},e){return n?.content.kind==="Add"?n.content.user===e?n.author:null:n?.content.kind==="Loss"?n.content.owner?.is_admitted&&
n.content.owner.user===e?n.author:null:n?.author===e&&["Create","Join","Accept"].includes(n.content.kind)?e:null}function cf(n,e){return e.header.class==="Message"&&Vy(n,e)}function Vy(n,e){let{entry:t}=n,
{position:r,header:s}=e;if(!t||n.stream!==e.stream||n.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===r&&v.author([t.author,o.salt_hash])===s.author;case"Purg\
e":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=r&&r<a);case"Expire":return s.class!=="Message"?!1:r<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=n.header.time;default:return!1}}var Dr=class n{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Erasures")return t.
filter(s=>mn(s)&&(s.isPlain||s.judged||s.landings.length>0));if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let r=s=>!s.isPlain&&wr(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>us(s)===us(e)||!e.isPlain&&r(s))}work(){return this.requester.fates.settle(),this.items().filter(dt).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t,
record:r}=this.requester;return e.reviewed===t?!1:this.of!=="Erasures"?this.items().some(s=>e.of(s)==="Unseen"):r.all().some(s=>s.kind==="Removal"&&["Unseen","Doubtful"].includes(e.of(s)??""))}due(){return this.
items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outbox"||this.of==="Passing")&&new n(this.requester,"Erasures").work()>0}held(){let e=this.requester.
fates.firstUndecided(),t=r=>e&&e.number<r.number&&r.addressed&&ql(r.addressed.entry.content);return this.items().filter(r=>dt(r)&&t(r))}queues(){let{fates:e}=this.requester;e.settle();let[t,r,s]=[new Map,
e.lostCircles(),new Set],o=new Set(this.held());for(let i of this.items().filter(dt))this.of!=="Erasures"&&!i.isPlain&&!wr(i)&&r.has(i.stream)||((o.has(i)||this.of==="Passing"&&i.kind!=="Removal")&&s.
add(i.stream),!s.has(i.stream)&&!t.get(i.stream)?.push(i)&&t.set(i.stream,[i]));return t}};var xp=1024,QS=168*3600,eE=E({erasedAt:T,position:j}),zy=M(oe(b,E({texts:M(oe(b,eE)),numbering:Zd,next:B(j)}))),lf=class{streams=new Map;add(e,t,r,s){let o=this.watch(e,t).texts;for(let[i,a]of r)o.has(
i)||o.set(i,{erasedAt:s,position:a});this.trim(s)}watch(e,t){let r=this.streams.get(e)??{texts:new Map,numbering:t,next:null};return this.streams.set(e,r),r}erasureOf(e,{stream:t,position:r,header:s,entry:o}){
let i=this.streams.get(t)?.texts.get(s.author);return!i||!o||i.position===r||o.content.kind!=="Message"&&(Tr(o)||!o.annex.covers.some(Boolean))?null:o.author===e?{kind:"Retract",position:r,salt_hash:v.
salt(o.salt)}:{kind:"Purge",ranges:[{start:r,end:r+1n}]}}searchStart(e,t){let r=this.streams.get(e),s=[...r?.texts.values()??[]].map(a=>a.position).filter(a=>!t.has(a));if(!r||s.length===0)return null;
let o=r.numbering.parting(t),i=[o===null?null:t.position(o),r.next].filter(a=>a!==null);return(i.length>0?i:s).reduce($e)}noteSearch(e,t,r){Object.assign(this.streams.get(e)??{},{numbering:t,next:r})}saved(){
return[...this.streams].map(([e,t])=>[e,{...t,texts:[...t.texts]}])}merge(e){for(let[t,{texts:r,numbering:s,next:o}]of e){let i=Qd(s),a=this.watch(t,i);for(let[c,l]of r)a.texts.set(c,l);o!==null&&a.numbering.
parting(i)===null&&(a.next=Xe(a.next??0n,o))}this.trim(0)}trim(e){let t=[...this.streams.values()].flatMap(({texts:s})=>[...s].map(([o,i])=>({texts:s,author:o,...i})));t.sort((s,o)=>o.erasedAt-s.erasedAt||
Number(o.position-s.position));let r=Math.max(e,t[0]?.erasedAt??0);for(let[s,{texts:o,author:i,erasedAt:a}]of t.entries())(s>=xp||r-a>QS)&&o.delete(i);for(let[s,{texts:o}]of this.streams)o.size===0&&this.
streams.delete(s)}};function Xy(n,e){return n.find(Tt(e.entry))??n.push(ma(null,e))}var vp=n=>n.isPlain&&n.landings.length===0,Yy=({addressed:n},{entry:e})=>n?.entry.signature===e.signature;function Jy(n,e,t){let r=Xy(n,
e);if(!vp(r)||r.unanswered!==null&&Yy(r,e))return!1;let[s,o]=[e.entry.deadline,r.signings+1];return n.change(r,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),ff(n,e.entry),
!0}function ff(n,e){let t=n.retractedBy(e);t&&n.change(t,zl(t))}function uf(n,e,t){let r=n.find(Tt(e.entry));r&&vp(r)&&Yy(r,e)&&Wl(t)&&n.change(r,{...Xs,status:{kind:"Refused",refusal:t},unanswered:null})}
function va(n,e,t){Zy(n,Xy(n,e),t),hf(n,e.stream,e.entry.content)}function Zy(n,e,t){let r=wa(e.landings,t),s=vp(e)?t.position:$e(e.since,t.position);r!==e.landings&&n.change(e,{...Xl(e,t),landings:r,
since:s,unanswered:null})}function Qy(n,e,t,{streams:r,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let{stream:i}=o,a=r.find(({state:c})=>c.head.stream===i)?.member;a&&va(n,o,{position:a.joined,
time:a.joined_at,stream:i,record:e.current.record}),n.trim()}}function ex(n,e,t,{stream:r,position:s,header:o,entry:i}){let a=!i||i.author===e?n.find(o.author):void 0,c=t?.tenures[o.tenure];a&&c&&Zy(n,
a,{position:s,time:o.time,stream:r,record:c.record}),a&&(!i||Tr(i))&&n.change(n.latest(a)??a,zl(a)),i&&hf(n,r,i.content),i?.author===e&&ff(n,i)}function tx(n,e,t){return n.all().some(r=>r.stream===e.stream&&
nx(At(r),t))?!1:(n.push({...ma(null,e),status:{kind:"Waiting"},since:t}),!0)}function nx(n,e){return n?n.kind==="Purge"||n.kind==="Missing"?n.ranges.some(({start:t,end:r})=>t<=e&&e<r):n.kind==="Retrac\
t"?n.position===e:n.kind==="Expire"&&e<n.before:!1}function hf(n,e,t){rr(t)==="Purge"&&df(n,e,(r,{kind:s})=>nx(t,r)&&(s==="Message"||Ho(t).includes(r)))}function rx(n,e){df(n,e,(t,{addressed:r})=>r!==
null&&Hy(r.entry))}function df(n,e,t){n.changeAll(r=>r.addressed!==null&&(r.kind==="Message"||r.addressed.entry.annex.covers.some(Boolean))&&r.landings.some(o=>o.stream===e&&t(o.position,r))&&zl(r))}var tE=16n,nE=8,rE=2e3,pf=class{parts;scope;repeating=null;constructor(e){this.parts=e,this.scope=new Dr(e.requester,"Erasures")}repeat(){return this.scope.work()===0?null:(this.repeating??=this.parts.
courier.rounds(this.scope).finally(()=>{this.repeating=null}),this.repeating)}async review(e){let{erased:t,chain:r,breaks:s}=this.parts.requester;if(t.trim(e.statement.value.time),!r?.current.loss&&s===
0)return;let o=[...e.streams,...await this.readUnfollowed(e).catch(()=>[])];for(let{state:i,member:a}of o)this.revive(i.head.stream,a.role);await this.repeat()?.catch(()=>{});for(let i of o)await this.
search(i).catch(()=>{});await this.repeat()?.catch(()=>{})}async readUnfollowed(e){let[{erased:t,fates:r,losses:s},o]=[this.parts.requester,[]],i=t.saved().flatMap(([a])=>t.searchStart(a,s.numbering(a))===
null?[]:a);for(let a of new Set([...r.inDoubt(),...i])){let c=e.streams.every(({state:l})=>l.head.stream!==a)&&await this.readChannel(a,e);c&&o.push(c)}return o}async readChannel(e,t){if(!(!z(e)||t?.streams.
length===0))return this.parts.reader.read(e,it(0),F()).catch(r=>{if(!(r instanceof N&&r.refusal==="NoAccess"))throw r})}revive(e,t){let{fates:r,record:s}=this.parts.requester,o=r.thwarted(e).filter(i=>t!==
"Member"||At(i)?.kind==="Retract");for(let i of o)s.change(i,{judged:null});return o.length>0}async search({state:{head:e},numbering:t}){let{erased:r,breaks:s}=this.parts.requester,[o,i]=[r.searchStart(
e.stream,t),t.position(e.position+1n)];if(o!==null){for await(let a of this.parts.reader.pages(e.stream,o,i,F(),{ofMessages:!0}))this.noteCommits(s,a);r.noteSearch(e.stream,t,i)}}noteCommits(e,t){let{
requester:r,user:s,directory:o}=this.parts,{record:i,erased:a,userKey:c}=r,l=f=>{ex(i,c,e===r.breaks?r.chain:null,f);let[{stream:u,position:h,entry:d},p]=[f,a.erasureOf(c,f)];return p?tx(i,Uo(s.key,o.
group,u,p,gr),h):d?.content.kind==="SetRole"&&d.content.user===c?this.revive(u,d.content.role):Ur(f,c)!==null&&this.revive(u,"Member")};return t.filter(l).length>0}noteRetracted({stream:e,entry:{author:t,
content:r}}){r.kind==="Retract"&&this.noteErased(e,[[v.author([t,r.salt_hash]),r.position]])}noteErased(e,t){let{erased:r,losses:s,time:o}=this.parts.requester;r.add(e,s.numbering(e),t,Math.floor(o.guess()))}async notePurged(e,t){
let r=e.flatMap(({stream:a,entry:{content:c}},l)=>c.kind==="Purge"&&typeof t[l]=="object"?c.ranges.map(f=>({stream:a,...f})):[]);if(r.length===0)return;let[s,o]=[sE(r).values(),new AbortController],i=async()=>{
for(let{stream:a,start:c,...l}of s){let f=u=>r.some(h=>h.stream===a&&h.start<=u&&u<h.end);for(let{end:u,count:h}=l;h>0&&c<u;){let{page:d}=await this.parts.reader.read(a,{kind:"MessagesBefore",start:c,
end:u,count:h},o.signal),p=d.filter(({header:m,position:g})=>m.class==="Message"&&f(g));this.noteErased(a,p.map(({header:m,position:g})=>[m.author,g])),[u,h]=[d[0]?.position??0n,h-d.length]}}};await Zt(
Promise.allSettled(Array.from({length:nE},i)),rE,F()),o.abort()}};function sE(n){let e=[],t=[...n].sort((s,o)=>s.stream.localeCompare(o.stream)||Number(s.start-o.start));for(let{stream:s,start:o,end:i}of t){
let a=e.at(-1);a?.stream===s&&o-a.end<tE?a.end=Xe(a.end,i):e.push({stream:s,start:o,end:i})}let r=xp;return e.reverse().map(s=>{let o=Math.min(Number(s.end-s.start),r);return r-=o,{...s,count:o}})}var oE=3;function mf(n,e){return((Number.parseInt(n.slice(0,8),16)^e)>>>0).toString(16).padStart(8,"0")+n.slice(8,16)}var fi=n=>mf(n,1),sx=(n,e)=>new Map(n.survivors({start:0n,end:e}).map(t=>[Qt(t.start),
t.end])),ox=n=>[...sx(n,mr).keys()];function li(n,e){return n.find(({stream:t})=>t===e)?.next??0n}function bp(n,e){return[...ox(e).map(t=>mf(n,t+2)),Wo(n),fi(n)]}function gf(n,e,t,r){let o=(e.base>0n?
[...sx(e,t+1n)].slice(-oE):[]).map(([i,a])=>({stream:mf(n,i+2),next:a,time:r}));return[{stream:Wo(n),next:t+1n,time:r},...o]}function wf(n,e,t){let[r,s]=[li(n,Wo(e)),ox(t)];return s.includes(Qt(r))?r:
s.map(o=>li(n,mf(e,o+2))).reduce(Xe,0n)||r}function ix({next:n,time:e},t){return e>0&&t.jumps.length>0&&!t.has(n-1n)?e+1:null}function ax(n,e,t,r){return{start:n.position(Xe(n.index(e),t+1n)),end:n.position(
r)}}function cx(n){return Xe(Ws(n.messages)-BigInt(n.class==="Message"),0n)}function lx(n,e,{start:t,end:r},s){return Math.max(Number(n)-e.filter(o=>t<=o&&o<r&&s.has(o)).length,0)}function fx(n,e,t){let{statement:r,verdict:s}=fs(n,e,t);return y(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(hn),"Shape"),{statement:r,verdict:s}}function ux(n,e,t){let[{operation:r},
{statement:s,verdict:o}]=[e,fs(n,e,t)];return y(r.kind==="HandOff","Shape"),y(o?.kind==="Handoff"||o?.kind==="Attempt"&&r.attempt===null,"Shape"),{statement:s,verdict:o}}function iE(n){if(!(n instanceof se&&jt(n.errors).some(e=>ot(e,"Unavailable"))))throw n;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function Je(n,e,t,r){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await n.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,iE);if(f.kind===t)return f;if(o=f.kind==="Problem"?jo(f.value):new Ee("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await xt(Math.min(f.value.retry_after_ms,cs)+$s(l),c)}},a=await ht(c=>[i(c)],r,F());if(a)return a;throw o instanceof Ce||o instanceof Rn?o:new se([new nt(n.addresses.
join(),o)])}var aE=8;async function yf(n,e,t){for(let r=0n,s=1;;s++)try{return void await Je(n,e(r),"Done",t)}catch(o){if(!(o instanceof Ce&&o.problem.kind==="Overtaken"&&s<aE))throw o;r=o.problem.place}}var kp=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${S.records} records, so its server and its owner can no longer change`)}};function Wt({user:n},e){return n.links.
to(e.server,[e])}function eo({directory:n}){if(!n.authority)throw new se([]);return n.authority}async function Bn({directory:n}){return n.chain??n.locate()}async function en(n){let{requester:e,directory:t}=n,
{value:r,hangUp:s}=await e.ask({kind:"Homes"},fx,{signal:F()});s();let{homes:o,last:i}=r.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=r;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Vn(n,eo(n))),{chain:a,homes:o}}async function Vn({user:n,directory:e},t,r){let s=r??{kind:"Chain",group:e.group,...e.held};return e.learn((await Je(t,s,"Chain",n.timeLimitMs)).value,t.server)}function Fr({
key:n},e){if(e.owner!==n.public)throw new N("NotAllowed");return e}function gn(n,e){let{first:t,phrase:r}=n.key;if(Fr(n,e).provisions.owner_key===t.public)return t;if(!r)throw new Se("NeedsPhrase");return r.
recovery()}function hx({key:n},e){return n.credential&&{certificate:n.credential,signature:n.sign(e)}}function dx({key:n},e){if(!n.certificate)return null;if(!n.phrase)throw new Se("NeedsPhrase");return{
certificate:n.certificate,signature:n.phrase.recovery().sign(e)}}async function yr(n,e){let{key:t}=n.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new Se("Needs\
Phrase");let r=await to(n,e,{kind:"OwnerKey",value:t.certificate.recovery});return r.current.record===e.current.record?r:e}function jr({group:n,last:e,records:t}){if(t.length>=S.records)throw new kp;return{
version:Yr,group:n,previous:e}}async function to(n,e,t,r){let s=gn(n.user,e).signed(v.amendment,{...jr(e),change:t}),o=r?{kind:"Appoint",amendment:s,hint:r}:{kind:"Amend",value:s},i=await Vn(n,eo(n),o);
return i.last!==e.last&&await no(n),i}async function no({directory:n},e=n.sourceLinks()){let t=r=>n.show(r);await Promise.all(e.filter(({server:r})=>r!==n.chain?.current.server).map(t))}var cE=2e3;async function ba(n){let{user:e,directory:t}=n,[r,s]=[e.key.certificate?.recovery,t.authority];if(!r||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===r)return;let o=await Vn(n,s);
if(o.provisions.owner_key!==e.key.public)return;if((await to(n,o,{kind:"OwnerKey",value:r})).provisions.owner_key===e.key.public)throw new N("StaleChain")}async function px(n,{streams:[e]}){!e||!n.user.
key.certificate||(e.member.keys.recovery===null&&await n.requester.presentKey({signal:F()}),e.member.role==="Owner"&&await ba(n))}async function mx(n,e){n.user.key.certificate&&await ht(()=>[px(n,e).catch(
()=>{})],cE,F())}async function gx(n,e,t){let{key:r,home:s,timeLimitMs:o}=n.user,i=await n.requester.presentKey({signal:F(),limitMs:o}).catch(f=>{if(!(f instanceof Pt&&f.block.what==="DeletedGroup"))throw f});
if(i&&i.later!==null)throw new N("WrongKey");if(!i||!i.mayRead&&!t)return;let[a,c]=[s?.server??null,t&&r.credential&&(s||r.isBound)],l=()=>c&&e.write(e.id,{kind:"SetHome",value:a});try{i.mayRead||await l();
let f=await e.snapshot(),[u]=f.streams;u&&u.member.profile.home!==a&&await l(),e.outbox.hasten(),await px(n,f)}catch(f){let u=f instanceof Kt?f.cause:f;if(!(u instanceof Pt||u instanceof yt&&!r.isBound))
throw f}}var wx=256,ka=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function yx(n){let{id:e,stream:t,authorHash:r,status:s}=n,[o,i]=[dt(n)||Ys(n)?At(n):null,["Lost","Unknown"].includes(s.kind)&&!Ys(n)],a={id:e,stream:t,authorHash:r,content:o,position:null,failure:null,
isNeedless:i};return n.isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind===
"Refused"?s.refusal:s.kind}]}var xx=n=>[yt,Xt,fn].some(e=>n instanceof e),xf=class{parts;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e){this.parts=
e,[this.saved,this.scope]=[e.requester.record,new Dr(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,r){if(!tt(e,wx))throw new RangeError(`an id has at most ${wx} bytes`);if(/\p{Cs}/u.
test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!No(r))throw new RangeError("the content is beyond the protocol's limits");if(cn(r)||ln(r))throw new RangeError("that co\
ntent is signed for the stream as it is now, so `write` it");let[s,{user:o,directory:i,requester:a,erasures:c}]=[this.saved.get(e),this.parts];if(s?.addressed&&!dt(s)&&a.fates.mayBeLost(s)&&this.saved.
change(s,a.fates.judging("Waiting")),!s){let l=Uo(o.key,i.group,t,r,gr),f=Te(_t,re(_t,l));ff(this.saved,f.entry),c.noteRetracted(f),this.saved.add(e,f)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,r){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:Zn(r)})}async createCircle(e,t,r="SinceJoin"){let s=this.saved.get(e);if(s&&!xy(s))throw new RangeError("that id is of an item which \
makes no circle");return await this.add(e,ce,{kind:"Create",name:t,history:r,profile:{name:"",home:null}}),(await this.landed(e).catch(i=>{if(i instanceof ka&&i.item?.failure==="Lost")return i.item;throw i})).
stream}landed(e){return new Promise((t,r)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.isInUse||(o(),i?.status==="Sent"?t(i):r(new ka(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){
let t=this.saved.get(e);return t&&yx(t)[0]}items(){return this.saved.all().flatMap(yx)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,r]=[this.saved.get(e),
this.get(e)];if(!t||!r||r.failure&&!r.content)throw new ka(r);return r.failure&&this.saved.change(t,{...r.failure==="Unknown"?Wn(t):{},...this.parts.requester.fates.judging("Waiting")}),this.wake(),this.
parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,Gl),this.hasten(),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),
this.start()}async flush(e){let{directory:t,user:r}=this.parts,s=this.saved.all().filter(c=>!c.isPlain&&dt(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.
saved.latest(c)?.status.kind!=="Waiting"||xx(this.problem)&&c.kind!=="Removal",i=()=>{},a=new Promise(c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await Zt(a,r.timeLimitMs,F()).finally(
i))throw this.problem??new se([])}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||
(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.work()+this.parts.erasures.scope.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=
new AbortController;let r=this.saved.all().filter(dt);this.problem=await this.round().then(()=>null,o=>o),this.changed(),r.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await Ml(
++t,this.pause.signal)}this.pause=null}async round(){let{courier:e,erasures:t}=this.parts;await t.repeat();try{this.scope.work()>0&&await e.round(this.scope)}catch(r){let s=new Dr(this.parts.requester,
"Passing");throw xx(r)&&s.queues().size>0&&await e.round(s),r}}changed(){this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var lE={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Sp=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${lE[t]}`),this.position=e,this.reason=t}};async function Ep(n,e,t,r){df(e.record,t,u=>u===r);let{page:s,member:o,state:i,numbering:a}=await n.read(t,{kind:"From",start:r,count:1}),c=e.
fates.moved(t,r,a);if(c!==void 0)return Ep(n,e,t,c);let l=u=>new Sp(r,u);if(r<o.floor){let[u]=await n.own(t,a.index(r));if(!u||a.position(u[0])!==r)throw l("BelowFloor");return{kind:"Retract",position:r,
salt_hash:u[1]}}if(s[0]?.position!==r)throw l(r>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||Tr(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:r,salt_hash:v.salt(f.salt)}}function vf(n,e,t){let[{content:r,annex:s},o]=[e,ef(n.rules,e)],[i,[a,c]]=[s.covers[0],n.namings],[l,f]=[i?{position:t,cover:i}:null,r.kind==="Set"?r.value.kind:null],u=o===n.rules?n:{...n,rules:o};(r.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]});let h=Ho(r).map(d=>Ht(n.jumps,d));switch(a&&h.includes(a.position)&&(u={...u,name:"",namings:[null,c]}),c&&
h.includes(c.position)&&(u={...u,topic:"",namings:[u.namings[0],null]}),r.kind){case"Create":return Op({...u,name:r.name},{kind:"History",value:r.history},t);case"BeginChannel":return Op(u,{kind:"Hist\
ory",value:r.value},t);case"Set":return Op(u,r.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let d=[...u.losses,r.first_lost];return y(d.length<=S.records,
"Settings"),{...u,format:Math.max(u.format,ft),seal:null,losses:d}}case"Jump":return{...u,jumps:[...u.jumps,{index:t,position:r.position}]};case"Close":return{...u,closed:r.value};default:return u}}function Op(n,e,t){
switch(e.kind){case"Name":return{...n,name:e.value};case"Topic":return{...n,topic:e.value};case"History":return{...n,full_since:e.value==="Full"?n.full_since??t:null};case"RetentionS":return{...n,retention_s:e.
value};case"KeysOpen":return{...n,keys_open:e.value};case"Rule":return n;case"Later":{let r=n.extensions.filter(({tag:o})=>o!==e.value.tag),s=e.value.value.length>0?[...r,e.value].sort((o,i)=>o.tag-i.
tag):r;return y(lh(s),"Settings"),{...n,extensions:s}}case"Key":{let r=new Map(n.keys);return e.value?r.set(e.name,e.value):r.delete(e.name),y(dw(r),"Settings"),{...n,keys:r}}}}function vx(n,{recovery:e,number:t}){return{recovery:v.appointment([n,e]).slice(0,32),number:t}}function fE({author:n,annex:{signer:e}},t,r,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?vx(n,e.value):o;return{role:"Member",joined:t,joined_at:r,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function uE(n,e,t,r,s){let[{author:o,content:i,annex:a},
c]=[t,sr(t)],l=(u,h)=>{let d=n.get(u);d&&n.set(u,{...d,...h(d)})};c&&n.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&n.set(i.kind==="Add"?i.user:o,fE(t,r,s,e.full_since??r));let f=a.
covers[0]?{position:r,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:vx(i.user,i.certificate),...i.
certificate.number>0&&{demoted:r,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Rehome":l(i.user,({profile:u})=>({profile:{...u,home:i.residence.home?.server??null}}));break;case"Cl\
ose":l(i.value.user,()=>({demoted:r}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>er?r:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),
l(i.user,()=>({role:"Owner"}))}}function bx(n,e,t){let r=e;for(let{entry:o,index:i,header:a}of t)o&&(r=vf(r,o,i),uE(n,r,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?Ho(o.content):[]).map(o=>Ht(
r.jumps,o)));for(let[o,i]of n)i.naming&&s.has(i.naming.position)&&n.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function kx(n){let e=v.mapLeaf(tr),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??
ce;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return v.mapBranch([i(0n),i(1n)])},r=[...n].map(([s,o])=>({path:BigInt(`0x${v.mapPath(s)}`),leaf:e([s,Fs(o)])}));return t(r,255n)}async function Ap(n,e,t){let[r,s,o]=[await n.read(t,it(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",F()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await n.read(t,it(0));if(!a.continues(
r.numbering))return Ap(n,e,t);let[c,l]=[r.state.tip.tree.size,i.tip.tree.size];for await(let u of n.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new N("NoAccess");
if(bx(s,r.state.settings,o),kx(s)!==i.tip.roots.roster)throw[...i.settings.extensions,...o.flatMap(({entry:h})=>Po(h))].length>0?new ut:new se([new nt("the group's authority",new Ee("Rows"))]);return{
head:{...i.head,position:a.position(i.head.position)},members:new Map([...s].map(([u,h])=>[u,ii(h,a)]))}}async function Sx(n,e){let t=[];for(let r of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===r);t.push(...await hE(n,r,s).catch(()=>[]))}return t}async function hE({reader:n},e,t){let r=new Map(
t.map(i=>[Tt(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=mr;;){let{page:a}=await n.read(e,{kind:"Before",end:i,count:S.slots},F());for(let{header:c}of a)r.delete(c.author);if(!a[0]||
a[0].header.time<s-S.deadlineS)break;i=a[0].position}let{member:o}=await n.read(e,it(0),F());return o.floor===0n||o.joined_at<s-$n?[...r.values()]:[]}var ui=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,r=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=r?this.
failure:null],c=a?r+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ht(l,c,t))throw a?.error;s=!0}return s}run(e){let t=r=>{this.running=null,r instanceof
se?this.failure={at:performance.now(),error:r}:r===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};async function Ex(n,e){if(e.length===0||e.some(({entry:s})=>s.author!==n.userKey))return!1;let t=()=>{throw new Ee("Shape")},r=await n.ask({kind:"Withdraw",value:e},t,{signal:F()}).catch(s=>s);if(!(r instanceof
N&&r.refusal==="Withdrawn"))return!1;for(let s of e)uf(n.record,s,"Withdrawn");return!0}var dE=16,Sa={ms:1e3,leastBytes:65536,mostBytes:983040},bf=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Sa.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,r){let s={enter:null};return this.calls.splice(r?this.calls.indexOf(r):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,r,s){return new Promise(
(o,i)=>{let a=re(_t,e),c=Ve(xc(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:r,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=dE)return;let r=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==_n(f.entry.entry)||a&&!h||([i,a]=[_n(f.entry.entry),h],s.length===S.entries||o+f.bytes>r&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:r}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,r,s)&&(s=this.restartLimits())}catch(i){if(r.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof se&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),r.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:r},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,r.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*Sa.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,Sa.leastBytes),Sa.mostBytes)}catch(c){if(r.signal.aborted)
return;if(!(c instanceof Xt||c instanceof yt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,r){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(r.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:r})=>r.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(r=>r.since<=t)}fail(e,t){let r=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>r.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Sa.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var Ea=5,Sf=class{parts;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.outbox=t;let{timeLimitMs:r}=e.user;this.timing=new ui(r),this.writes=new bf({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i),lapsed:s=>Sx(e,s),now:()=>e.requester.time.guess()},r)}write(e,t){kf(t);let r=Te(Un,re(Un,t));if(r.kind==="Purge")return this.writes.hold(
o=>this.writePurge(e,r,o));if(!cn(r))return this.writeSigned(this.signOwn(e,r));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,r,o)));return this.lastTurn=s.catch(()=>{}),s}purge(e,t){
kf(t);let r=Te(Un,re(Un,t));return this.writes.hold(s=>My(this.parts,e,r.ranges).then(()=>this.writePurge(e,r,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(r=>this.signOwn(e,r)))}writeTied(e,t,r,s){
let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,Ew(c,t,r))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,r){t.kind==="L\
eave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),r)}catch(o){if(!(o instanceof N&&o.refusal==="WrongTurn"&&s<Ea))throw o}}async writePurge(e,t,r){let{
requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),r)}catch(i){if(!(i instanceof N&&["NoSuchTarget","Guarded"].includes(i.refusal)))throw i;await o.read(e,it(0),F());
let a={...t,ranges:await Jl(this.parts,e,t.ranges)};if(pa(a,t)||(hf(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),r)}}async writeSigned(e,t){let{requester:r}=this.
parts,s=[],o=({stream:c,entry:l},f)=>r.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=r.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[_n(c.entry),r.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw Ln(s[0],a);return a}signOwn(e,t){let r=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,r&&$l(t))}async sign(e,t,r=!1){kf(t),re(b,e);let{requester:s,reader:o}=this.parts;if(ln(t)){let{state:c}=await o.read(
e,it(0),F());return s.signEntry(e,t,null,Qc(c.tip.tree.size))}let i=c=>cn(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,F()),t.kind==="Create"&&
e!==this.parts.directory.group)return s.signEntry(e,t,s.chain?.current.number??null);if(!cn(t))return s.signEntry(e,t,r?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a==
"number"?a:$i)}async submit(e){if(e.length<1||e.length>S.entries)throw new RangeError(`submit 1 to ${S.entries} entries`);for(let t of e)kf(t.entry.content),re(_t,t);return this.verdicts(this.writes.submit(
Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let r=await e.catch(async s=>{if((s instanceof Pt||s instanceof yt)&&await Ex(this.parts.requester,t))throw s;
let o=[se,Yt,Rn,ut,Xt,Pt,yt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?new Kt(t,s):s});for(let s of r)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:s.index});
return r}async send(e,t,r){let{requester:s,keeper:o,erasures:i}=this.parts,a=e.filter(({entry:u})=>u.author===s.userKey);if(a.some(({entry:u})=>ql(u.content))&&(await i.repeat(),s.fates.firstUndecided()))
throw new fn;let c=a.filter(u=>Jy(s.record,u,xa(this.parts,u.stream)));for(let u of c)i.noteRetracted(u);s.record.trim();let l=c.length>0&&o.store!==null;l&&await o.persistRecord().catch(()=>{});let f=await s.
submit(e,{signal:t,limitMs:r},!0);return await i.notePurged(e,f),l&&await o.persistRecord().catch(()=>{}),f}async endLateLeaves(e){let{group:t}=e,{requester:r,reader:s}=this.parts;for(let o of r.record.
all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===t||Iy(e).includes(i))||c===null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(F()),h=i===t?$n+1:0;if(f.some(
({state:p})=>p.head.stream===i)&&u.value.time+h<=a.entry.deadline){let[p]=await this.submit([a]);if(typeof p=="string"&&!Wl(p))throw Ln(a,p)}r.record.change(o,Wn(o))}}};function kf(n){if(!No(n))throw new RangeError(
"the content is beyond the protocol's limits")}var Ef=class{addHint(e){if(!hn(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(F()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return Ap(this,this.parts.reader,e)}async create(e){
let[{user:t},[r]]=[this.parts,(await Bn(this.parts)).records],s=r?.kind==="Genesis"&&tl(r.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof N&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await ba(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){for(let r=0;;r++){let{entry:s}=await this.sign(ce,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),o={stream:Cr(this.id,s),entry:s},[i]=await this.submit([o]);if(typeof i!="st\
ring")return o.stream;if(i!=="StaleChain"||r===Ea)throw Ln(o,i)}}async invite(e=[this.id],t={}){let{validForS:r=7*86400,uses:s=null}=t;if(e.length<1||e.length>S.entries)throw new RangeError(`a link in\
vites to 1 to ${S.entries} streams`);if(!(r>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=en(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(r),2**
32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-+(h===this.id)).map(h=>[h,new et]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return l&&
d!==l?this.writer.writeTied(h,l,d,p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new ar(u[0].reason):u[0].reason;
return Ox(this.parts,await o,c.map(([h,d])=>[h,d.exportSeed()]))}async lastingInvite(e={}){if((await this.read(this.id,it(0))).member.role!=="Owner")throw new N("NotAllowed");let t=await this.invite([
this.id],{validForS:2**32-1,...e});return await this.keepInvite(new et(Kn(t).invites[0]?.[1]).public).catch(r=>{throw new ar(r)}),t}keepInvite(e,t=!0){return this.write(this.id,{kind:"KeepInvite",key:e,
is_lasting:t})}async link(e){return Ox(this.parts,await en(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,r){return this.write(e,{kind:"PauseInvite",key:t,is_paused:r})}rateInvite(e,t,r){
return this.write(e,{kind:"RateInvite",key:t,per_minute:r})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Dec\
line"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,r){return this.write(e,{kind:"Message",content_type:t,body:r})}async retract(e,t){return this.writer.writeOnceKnown(e,Ep(this,this.parts.requester,
e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.
write(e,{kind:"Unban",user:t})}async timeOut(e,t){return this.write(this.id,{kind:"Timeout",user:e,for_s:Math.min(Math.ceil(t),2**32-1)})}liftTimeout(e){return this.timeOut(e,0)}async timeoutOf(e){let{
value:t}=await this.parts.reader.list(this.id,"Timeouts",F(),{from:v.mapPath(e),rows:1}).next(),r=t?.rows.find(([s])=>s===e)?.[1]??0;return await this.time()<r?r:null}async timeouts(){let e=[];for await(let r of this.
list(this.id,"Timeouts"))y(e.push(r)<=2*S.timeouts,"Rows");let t=await this.time();return new Map(e.filter(([,r])=>t<r).sort(([,r],[,s])=>r-s))}setRole(e,t,r){return this.write(e,{kind:"SetRole",user:t,
role:r})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.
server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function Ox({user:n,directory:e},{chain:t,homes:r},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.
find(({server:u})=>u===i.server)??[],n.homeHint??[],r].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===u.server)===h);return Yo({group:o,tenure:i.number,hints:f.slice(0,S.hints),invites:s,last:a,
web:e.card?.value.web??null})}var pE=4096,Of=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(y(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Ax({entry:n,settingsRoot:e}){if(!(n?.content.kind!=="Set"||n.content.value.kind!=="History"))return{isFull:n.content.value.value==="Full",
rootAfter:e}}function Mx(n,e){return n&&e?e.isFull===(n===e.rootAfter):void 0}var Af=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:r},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Of(l?.retentionS,"Ent\
ry"),h=new Of(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,w]=[m.entry?.content,Ax(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(Mx(d,w)),w&&h.set(w.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(r.retention_s),h.claim(r.full_since!==null)),m.index===o&&o>0n&&!z(t.stream)&&h.claim(s<o);let x=this.edges.get(m.id);u.claim(x?.retentionS),h.claim(x?.isFull),h.claim(Mx(d,x?.next))}this.edges.
size>=pE&&this.edges.clear();let p=Ax(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var Mp=S.slots,mE=64,Rx=M(E({stream:b,position:j,id:b,users:M(oe(_,pe))})),Mf=class{last;users;constructor(e=null,t=new Map){this.last=e,this.users=t}check({header:e,entry:t,position:r,id:s},o){let{last:i,
users:a}=this;if(i&&r<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Mp)&&a.clear(),this.last={position:r,id:s},!t))return;let[{author:c,content:l},f]=[t,sr(t)],u=rf(t)!==null&&!(l.kind===
"Set"&&l.value.kind==="Key");y(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Member"?a.set(l.user,!0):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():
f&&a.set(f,a.get(f)??!1)}},xr=class{entries=new ns;rights=new Map;deposed=new Map;settings=new Af;check(e,t){for(let r of t){this.checkOnce(e,r),this.checkRight(e,r);let s=this.deposed.get(r.stream)??
new Mf;this.deposed.set(r.stream,s),s.check(r,e.tenures[r.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.page),this.settings.check(e,t)}saved(){return[...this.deposed].flatMap(([e,{last:t,users:r}])=>{
let s=[...r].sort((o,i)=>Number(i[1])-Number(o[1])).slice(0,mE);return t&&r.size>0?[{stream:e,...t,users:s}]:[]})}recall(e){for(let{stream:t,position:r,id:s,users:o}of e)(this.deposed.get(t)?.last?.position??
-1n)<r&&this.deposed.set(t,new Mf({position:r,id:s},new Map(o)))}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:r,position:s}){if(t.tenure!==e.current.number||r&&Wi(
r.content))return;let o=`${t.tenure} ${t.entry} ${t.author}`;y((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Mp)}checkRight(e,{header:t,entry:r,stream:s,id:o}){t.position===
0n&&!z(s)&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:hh});let i=this.rights.get(s);if(i?.last===t.previous){if(r){let[a]=e.records,c=s===e.group&&a?.kind===
"Genesis"?a.charter.value.owner:void 0,l=r.author===e.tenures[t.tenure]?.key;y(gE(i,r,c)||l&&wE(i,r),"Entry"),xE(i,r)}i.last=o,i.roles.size>Mp&&this.rights.delete(s)}}};function gE({roles:n,retentionS:e,
rules:t},{author:r,content:s},o=r){return s.kind==="Create"?r===o:s.kind==="Expire"?s.retention_s===e:s.kind==="Later"?!0:Ny(t,s,n.get(r)??"Member")?!1:tf(s)?n.get(r)==="Owner":!yE(s)||n.has(r)}function wE({
roles:n,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let r=e.heir?e.heir===t.user:n.size===0||n.has(t.user);return![...n.values()].includes("Owner")&&r}function yE(n){return n.kind==="Se\
t"?n.value.kind!=="Key":n.kind==="Channel"||n.kind==="Timeout"?!0:["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(n.kind)}function xE(n,e){let[{roles:t},
{author:r,content:s},o]=[n,e,sr(e)];if(n.rules=ef(n.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(r,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,
s.role),s.kind==="PassOwnership"&&t.has(r)&&t.set(r,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,
"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(n.retentionS=s.value.value)}var Lx=M(oe(b,T));function vE(n,e,t){return e&&n<=t?t+(n+t)%2:Math.max(n,t)}function Tx(n){return n.flatMap(([e])=>z(e)?[[e,1]]:[])}var Rf=class{channels=new Set;counts=new Map;unsaved=new Set;choose(e,t){
let r=this.counts.get(e)??0;this.unsaved.add(e),this.set(e,r%2===Number(t)?r:r+1)}merge(e){let t=new Set(this.channels);for(let[r,s]of e)this.set(r,vE(this.counts.get(r)??0,this.unsaved.has(r),s));return t.
size!==this.channels.size||[...t].some(r=>!this.channels.has(r))}saved(){let e=S.channels;return[...this.counts].filter(([,t])=>t%2===1||e-- >0)}noteSaved(){this.unsaved.clear()}set(e,t){this.counts.set(
e,t),t%2===0?this.channels.delete(e):this.channels.size<S.channels&&this.channels.add(e)}};var Oa=1024,bE={Message:256,Removal:1024,Other:256,Unlanded:256},kE=262144,Cx=E({items:M(yy),madeWay:j}),hi=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(us(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(v.author([e,t.salt_hash])):void 0}add(e,t){let r=this.all().filter(({isPlain:s})=>!s);if(r.filter(dt).length>=Oa)throw new RangeError(`${Oa} entries are waiting in the outbo\
x already`);if(r.filter(Ys).length>=Oa)throw new RangeError(`${Oa} items of the outbox have failed; retry or discard some`);this.push(ma(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(us(t),t),this.changed(),t}change(e,t){let r=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!r)return;let s={...e,...t},o=s.signings+Number(dt(e)&&Ys(s));this.byKey.set(us(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let r=e(t);r&&this.change(t,r)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[r,s]=[this.all(),new Map(e.map(i=>[us(i),i]))],o=Xe((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,vy(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=Xe(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[Xe(this.madeWay,t),Xe(this.end,o)],this.trim(),(r.length!==this.byKey.size||this.all().some((i,a)=>i!==r[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
r,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,s.isPlain?dt(s)&&mn(s):dt(s)||Ys(s))continue;let[o,i]=[s.landings.length>0||s.status.kind==="Lost"?s.kind:"Unlanded",Vl(s)],a=e.get(o)??{count:0,bytes:0};
e.set(o,a),a.bytes+=i;let c=++a.count>bE[o];(s.isPlain?c:t>Oa)?(this.madeWay=Xe(this.madeWay,s.number+1n),this.byKey.delete(r)):s.addressed&&(c||i>0&&a.bytes>kE)&&this.byKey.set(r,{...s,...Xs})}}};var SE=E({record:b,position:j,time:T,addressed:_t,bytes:T}),_x=E({own:M(SE),outbox:M(E(rp))});function Ix({record:n,position:e,time:t,addressed:r}){return{position:e,time:t,stream:r.stream,record:n}}function Bx({
own:n,outbox:e}){let[t,r]=[new hi,new Map(n.map(s=>[Tt(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,r.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[Ix(a)]:[];o.kind==="Sent"&&(l=wa(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?da(c.entry.content):"Messa\
ge";t.push({...s,...sp,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of n)va(t,s.addressed,Ix(s));return t.saved()}var Px=E({first:T,last:T});var Nx=8,Hx={group:b,chain:Vt,hints:M(Ae)},Ux={...Hx,heads:M(la),receipts:M(la),cursors:M(oe(b,ya))},Dx={...Ux,isResumed:pe,left:M(oe(b,j))},Fx={...Dx,own:M(b),statements:M(ie(zt)),unused:T,silences:M(
oe(_,Px))},jx={...Fx,left:M(oe(b,ya)),losses:ry},Kx={...jx,record:Cx,markers:M(ea),trails:M(oe(b,Cy))},qx={...Kx,erased:zy,deposed:Rx},$x=E({...qx,follows:Lx}),EE=E(qx),OE=E({...Kx,readers:M(oe(T,T))}),
AE=E({...jx,lists:_x,markers:M(ea)}),ME=E(Fx),RE={numberings:[],aside:[]},LE=E(Dx),TE=E(Ux),CE=E({...Hx,heads:M(Jr),cursors:M(oe(b,j))});function ro({heads:n,receipts:e,own:t,statements:r}){let s=new Map(
r.flatMap(a=>In(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:n.map(i),receipts:e.map(i)}}function Lf(n){
return Xo.encode(re(oe(pt,$x),[Nx,{...n,unused:0}]))}function Lp(n){try{let e=Xo.decode(n.trim());if(e[0]===Nx)return Te($x,e.subarray(1));let t=IE(e);if(t)return{...t,follows:Tx(t.cursors)}}catch{}throw new RangeError(
"this is not a saved group, or it is from another version")}function IE(n){if(n[0]===7)return Te(EE,n.subarray(1));if(n[0]===6)return{...Te(OE,n.subarray(1)),erased:[],deposed:[]};if(n[0]===5){let{lists:e,
...t}=Te(AE,n.subarray(1));return{...t,record:Bx(e),trails:[],erased:[],deposed:[]}}if(n[0]===4)return Wx(Te(ME,n.subarray(1)));if(n[0]===3)return Rp(Te(LE,n.subarray(1)));if(n[0]===2){let e=Te(TE,n.subarray(
1));return Rp({...e,isResumed:e.cursors.length>0,left:[]})}if(n[0]===1){let e=Te(CE,n.subarray(1)),t=e.chain.records.filter(({kind:o})=>o==="Handoff").length,r=e.heads.map(o=>({...o,tenure:t})),s=Gx(e.
cursors);return Rp({...e,heads:r,receipts:[],cursors:s,isResumed:s.length>0,left:[]})}return null}function Rp(n){return Wx({...n,own:n.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function Wx(n){
return{...n,left:Gx(n.left),losses:RE,record:{items:[],madeWay:0n},markers:[],trails:[],erased:[],deposed:[]}}function Gx(n){return n.map(([e,t])=>[e,Gn(t)])}var Vx=72,_E=S.deadlineS-60;function zx({homeHint:n},e){let t=[...n?[n]:[],...e.filter(({server:r})=>r!==n?.server)];return{heads:[],homes:t.slice(0,S.mandateHomes),statements:[]}}var Tp=class extends Error{circles;name="\
CirclesMissing";constructor(e){super(`nothing was handed off: the server no longer shows ${e.length} of your circles, and you have not left them from here`),this.circles=e}};function BE({requester:n},e,t){
let r=n.record.all().filter(i=>At(i)?.kind==="Leave"),s=({stream:i,position:a})=>r.some(c=>c.stream===i&&c.landings.some(l=>n.losses.indexOf(i,l.position)>=a)),o=new Set(t.heads.map(({stream:i})=>i));
return[...new Set(e.filter(i=>!z(i.stream)&&!o.has(i.stream)&&!s(i)).map(({stream:i})=>i))]}async function Xx(n,e,t,r){let{requester:s,reader:o,directory:i}=n,{value:a,hangUp:c}=await s.ask({kind:"Hea\
ds"},si,{signal:F()});c();let{heads:l,receipts:f}=ro(o.saved()),u=f.toSorted((x,k)=>(k.statement?.value.time??0)-(x.statement?.value.time??0)),h=[...l,...u].filter(x=>x.tenure===t&&x.id!==ce),d=BE(n,h,
a.answer.statement.value).filter(x=>!r(x));if(d.length>0)throw new Tp(d);let[p,m]=[[],new Set],g=S.mandateHeads*Vx;for(let{stream:x,statement:k}of[{stream:i.group,statement:a.answer.statement},...h]){
if(k?.value.tenure!==t||m.has(x))continue;let[O,{length:A}]=[PE(k.value,s.time.guess()),re(ie(zt),k)];if(!(!O.includes(x)||A>g)){g-=A;for(let L of O)m.add(L);if(p.push(k)===S.mandateStatements)break}}
let w=new Set(p.flatMap(In).map(({id:x})=>x));return{...e,statements:p,heads:h.filter(({id:x})=>!w.has(x)).slice(0,g/Vx)}}function PE(n,e){let{heads:t,request:r,tenure:s,time:o}=n,i=r?t.map(({stream:c})=>({
stream:c,time:o})):[],a=ca(n).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+_E).map(({stream:c})=>c)}var Aa=5e3,NE=1024;async function Tf(n,e,t){try{return await t()}catch(r){if(r instanceof se&&await Cp(n,e))return t();throw r}}async function Cp(n,e){let t=n.directory.chain?.current;return t?.server===
e.server&&Cf(n,t.number,e,F())}async function Jx(n,e,t){let r=i=>n.requester.learnTime(i),s=async i=>{await Cf(n,e,t,i).catch(()=>!1)||await Ip(n,e,t,i)};await ht(i=>[r(i),s(i).then(()=>r(i))],1/0,F())}
async function Ip(n,e,t,r){do await xt(Aa,r);while(!await Cf(n,e,t,r))}async function Zx(n){let{chain:e,card:t}=n.directory,[r,s]=e?.tenures.slice(-2)??[];if(!r||!s||!t||s.copied!==null||r.server===s.
server||n.directory.isServedAfter(r.number))return;let o={...t.value.hint,web:t.value.web};for(let i of[n.user.key.first,n.directory.invite])if(i&&await Cf(n,s.number,o,F(),i))return}async function Cf(n,e,t,r,s=null){
let{user:o,directory:i}=n,a=i.chain?.tenures[e-1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await Yx(n,o.links.to(a,l),{tenure:e-
1,parcel:h,member:s},r);return d?.kind==="Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<NE;h++){let d=await Yx(n,Wt(n,t),{tenure:e,parcel:u,member:s},r);if(d?.kind==="Ch\
ain")return i.learn(d.value,t.server).tenures[e]?.server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function Yx(n,e,t,r){let s=await Bn(n),o={server:e.server,group:s.
group,...t,member:t.member?.public??null},a={kind:"Deliver",value:(t.member??gn(n.user,s)).signed(v.delivery,o)};return(await ht(l=>[e.call(a,{signal:l}).catch(()=>null)],n.user.timeLimitMs+Aa,r))?.first??
null}function Me(n,e){return n<<e|n>>>32-e}function _p(n,e,t,r,s){let o=gd(n,e,!1);if(e&&(ss(o,t)||ss(o,r)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&ss(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Qx=4194304,tn=1/4194304,HE=1/4294967296;function ev(n,e){let t=0;for(let o=0;o<5;o++){let i=n[e+o]+t;t=Math.floor(i*tn),n[e+o]=i-t*Qx}let r=n[e+5]+t;t=Math.floor(r/1048576),n[e+5]=r-t*1048576;let s=n[e]+t*5;t=Math.floor(s*tn),n[e]=s-t*Qx;for(let o=1;o<
5;o++){let i=n[e+o]+t;t=i>>>22,n[e+o]=i&4194303}r=n[e+5]+t,t=r>>>20,n[e+5]=r&1048575,s=n[e]+t*5,t=s>>>22,n[e]=s&4194303,n[e+1]+=t}function UE(n){let e=n[6],t=n[7],r=n[8],s=n[9],o=n[10],i=n[11],a=20*t,
c=20*r,l=20*s,f=20*o,u=20*i;n[12]=e*e+t*u+r*f+s*l+o*c+i*a,n[13]=e*t+t*e+r*u+s*f+o*l+i*c,n[14]=e*r+t*t+r*e+s*u+o*f+i*l,n[15]=e*s+t*r+r*t+s*e+o*u+i*f,n[16]=e*o+t*s+r*r+s*t+o*e+i*u,n[17]=e*i+t*o+r*s+s*r+
o*t+i*e,ev(n,12)}function Bp(n,e,t){let r=n[0],s=n[1],o=n[2],i=n[3],a=n[4],c=n[5],l=n[6],f=n[7],u=n[8],h=n[9],d=n[10],p=n[11],m=n[12],g=n[13],w=n[14],x=n[15],k=n[16],O=n[17],A=20*f,L=20*u,q=20*h,C=20*
d,U=20*p,H=20*g,I=20*w,te=20*x,ne=20*k,K=20*O;for(let V=0;V<t;V+=8){let R=e[V],D=e[V+1],W=e[V+2],G=e[V+3],ae=e[V+4],ue=e[V+5],le=e[V+6],Oe=e[V+7];r+=R&4194303,s+=(R>>>22|D<<10)&4194303,o+=(D>>>12|W<<20)&
4194303,i+=W>>>2&4194303,a+=(W>>>24|G<<8)&4194303,c+=G>>>14|262144;let Ie=ae&4194303,at=(ae>>>22|ue<<10)&4194303,Ke=(ue>>>12|le<<20)&4194303,Qe=le>>>2&4194303,Ge=(le>>>24|Oe<<8)&4194303,lt=Oe>>>14|262144,
Dt=r*m+s*K+o*ne+i*te+a*I+c*H+Ie*l+at*U+Ke*C+Qe*q+Ge*L+lt*A,kt=r*g+s*m+o*K+i*ne+a*te+c*I+Ie*f+at*l+Ke*U+Qe*C+Ge*q+lt*L,Xr=r*w+s*g+o*m+i*K+a*ne+c*te+Ie*u+at*f+Ke*l+Qe*U+Ge*C+lt*q,Os=r*x+s*w+o*g+i*m+a*K+
c*ne+Ie*h+at*u+Ke*f+Qe*l+Ge*U+lt*C,uo=r*k+s*x+o*w+i*g+a*m+c*K+Ie*d+at*h+Ke*u+Qe*f+Ge*l+lt*U,ho=r*O+s*k+o*x+i*w+a*g+c*m+Ie*p+at*d+Ke*h+Qe*u+Ge*f+lt*l,po=Dt*tn|0,mo=kt*tn|0,go=Xr*tn|0,wo=Os*tn|0,Qu=uo*tn|
0,eh=ho*tn|0,Ya=(Dt&4194303)+eh*20,Ja=(kt&4194303)+po,Za=(Xr&4194303)+mo,As=(Os&4194303)+go,Re=(uo&4194303)+wo,Le=(ho&4194303)+Qu;r=(Ya&4194303)+(Le>>>22)*20,s=(Ja&4194303)+(Ya>>>22),o=(Za&4194303)+(Ja>>>
22),i=(As&4194303)+(Za>>>22),a=(Re&4194303)+(As>>>22),c=(Le&4194303)+(Re>>>22)}n[0]=r,n[1]=s,n[2]=o,n[3]=i,n[4]=a,n[5]=c}function If(n,e,t,r,s,o=262144){let i=n[6],a=n[7],c=n[8],l=n[9],f=n[10],u=n[11],
h=20*a,d=20*c,p=20*l,m=20*f,g=20*u,w=n[0]+(e&4194303),x=n[1]+((e>>>22|t<<10)&4194303),k=n[2]+((t>>>12|r<<20)&4194303),O=n[3]+(r>>>2&4194303),A=n[4]+((r>>>24|s<<8)&4194303),L=n[5]+(s>>>14|o),q=w*i+x*g+
k*m+O*p+A*d+L*h,C=w*a+x*i+k*g+O*m+A*p+L*d,U=w*c+x*a+k*i+O*g+A*m+L*p,H=w*l+x*c+k*a+O*i+A*g+L*m,I=w*f+x*l+k*c+O*a+A*i+L*g,te=w*u+x*f+k*l+O*c+A*a+L*i,ne=q*tn|0,K=C*tn|0,V=U*tn|0,R=H*tn|0,D=I*tn|0,W=te*tn|
0,G=(q&4194303)+W*20,ae=(C&4194303)+ne,ue=(U&4194303)+K,le=(H&4194303)+V,Oe=(I&4194303)+R,Ie=(te&4194303)+D;n[0]=(G&4194303)+(Ie>>>22)*20,n[1]=(ae&4194303)+(G>>>22),n[2]=(ue&4194303)+(ae>>>22),n[3]=(le&
4194303)+(ue>>>22),n[4]=(Oe&4194303)+(le>>>22),n[5]=(Ie&4194303)+(Oe>>>22)}function Pp(n,e,t,r,s,o){e&=268435455,t&=268435452,r&=268435452,s&=268435452,n.fill(0,0,6),n[6]=e&4194303,n[7]=(e>>>22|t<<10)&
4194303,n[8]=(t>>>12|r<<20)&4194303,n[9]=r>>>2&4194303,n[10]=(r>>>24|s<<8)&4194303,n[11]=s>>>14,o&&UE(n)}function tv(n,e,t,r){ev(n,0);let s=n[0],o=n[1],i=n[2],a=n[3],c=n[4],l=n[5],f=s+5,u=f>>>22;f&=4194303;
let h=o+u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let w=-u,x=~w;s=s&x|f&w,o=o&x|h&w,i=i&x|d&w,a=a&x|
p&w,c=c&x|m&w,l=l&x|g&w;let k=0;for(let O=0;O<4;O++){k=(O===0?(s|o<<22)>>>0:O===1?(o>>>10|i<<12)>>>0:O===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[O]+Math.floor(k*HE);let L=k|0;t[r+O*4]=L,t[r+O*4+
1]=L>>>8,t[r+O*4+2]=L>>>16,t[r+O*4+3]=L>>>24}}function Ma(n,e,t,r,s,o=20){let i=n[0],a=n[1],c=n[2],l=n[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],w=e[7],x=s,k=t[0],O=t[1],A=t[2],L=i,q=a,C=c,U=l,H=f,I=u,te=h,ne=d,K=p,V=m,R=g,D=w,W=x,G=k,ae=O,
ue=A;for(let Oe=0;Oe<o;Oe+=2)L=L+H|0,W=Me(W^L,16),K=K+W|0,H=Me(H^K,12),L=L+H|0,W=Me(W^L,8),K=K+W|0,H=Me(H^K,7),q=q+I|0,G=Me(G^q,16),V=V+G|0,I=Me(I^V,12),q=q+I|0,G=Me(G^q,8),V=V+G|0,I=Me(I^V,7),C=C+te|
0,ae=Me(ae^C,16),R=R+ae|0,te=Me(te^R,12),C=C+te|0,ae=Me(ae^C,8),R=R+ae|0,te=Me(te^R,7),U=U+ne|0,ue=Me(ue^U,16),D=D+ue|0,ne=Me(ne^D,12),U=U+ne|0,ue=Me(ue^U,8),D=D+ue|0,ne=Me(ne^D,7),L=L+I|0,ue=Me(ue^L,
16),R=R+ue|0,I=Me(I^R,12),L=L+I|0,ue=Me(ue^L,8),R=R+ue|0,I=Me(I^R,7),q=q+te|0,W=Me(W^q,16),D=D+W|0,te=Me(te^D,12),q=q+te|0,W=Me(W^q,8),D=D+W|0,te=Me(te^D,7),C=C+ne|0,G=Me(G^C,16),K=K+G|0,ne=Me(ne^K,12),
C=C+ne|0,G=Me(G^C,8),K=K+G|0,ne=Me(ne^K,7),U=U+H|0,ae=Me(ae^U,16),V=V+ae|0,H=Me(H^V,12),U=U+H|0,ae=Me(ae^U,8),V=V+ae|0,H=Me(H^V,7);let le=0;r[le++]=i+L|0,r[le++]=a+q|0,r[le++]=c+C|0,r[le++]=l+U|0,r[le++]=
f+H|0,r[le++]=u+I|0,r[le++]=h+te|0,r[le++]=d+ne|0,r[le++]=p+K|0,r[le++]=m+V|0,r[le++]=g+R|0,r[le++]=w+D|0,r[le++]=x+W|0,r[le++]=k+G|0,r[le++]=O+ae|0,r[le++]=A+ue|0}var Kr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Gt=new Uint32Array(8),zn=new Uint32Array(3),ms=new Uint32Array(4),DE=ms.subarray(1),gs=new Uint8Array(64),Ze=new Uint32Array(gs.buffer),
fv=new Uint8Array(4096),nv=new Int32Array(fv.buffer),qr=new Float64Array(18),so=new Uint32Array(4),Np=new Uint8Array(16);function bt(n,e){return n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24}var FE=4294967294*64;function rv(n){if(n>FE)throw new Error("arx: counter overflow")}function sv(n,e,t){n.length!==32&&Nt(n,32,"arx key");for(let r=0;r<
8;r++)Gt[r]=bt(n,r*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let r=0;r<4;r++)ms[r]=bt(e,r*4);Ma(Kr,Gt,DE,Ze,ms[0]),Gt[0]=Ze[0]-Kr[0]|0,Gt[1]=Ze[1]-Kr[1]|0,Gt[2]=
Ze[2]-Kr[2]|0,Gt[3]=Ze[3]-Kr[3]|0,Gt[4]=Ze[12]-ms[0]|0,Gt[5]=Ze[13]-ms[1]|0,Gt[6]=Ze[14]-ms[2]|0,Gt[7]=Ze[15]-ms[3]|0,zn[0]=0,zn[1]=bt(e,16),zn[2]=bt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");zn[0]=bt(e,0),zn[1]=bt(e,4),zn[2]=bt(e,8)}}function ov(n,e){let t=n.length,r=t-t%64,s=1;if(r>0)if(cr&&((n.byteOffset|e.byteOffset)&3)===0){let i=zi(n),a=zi(e),c=r/4;for(let l=0;l<
c;l+=16,s++){Ma(Kr,Gt,zn,Ze,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Ze[f]}}else for(let i=0;i<r;i+=64,s++){Ma(Kr,Gt,zn,Ze,s),cr||Yi(Ze);for(let a=0;a<64;a++)e[i+a]=n[i+a]^gs[a]}let o=t-r;if(o>0){Ma(Kr,Gt,
zn,Ze,s),cr||Yi(Ze);for(let i=0;i<o;i++)e[r+i]=n[r+i]^gs[i]}}function iv(n){let e=n.length,t=0;if(e>=128&&cr){let o=e-e%32;if((n.byteOffset&3)===0)Bp(qr,new Int32Array(n.buffer,n.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);fv.set(n.subarray(t,t+i)),Bp(qr,nv,i>>>2),t+=i}nv.fill(0)}}let r=e-e%16;for(;t<r;t+=16)If(qr,bt(n,t),bt(n,t+4),bt(n,t+8),bt(n,t+12));let s=e-r;if(s>0){Ze.fill(
0,0,4);for(let o=0;o<s;o++)gs[o]=n[r+o];If(qr,bt(gs,0),bt(gs,4),bt(gs,8),bt(gs,12))}}function av(n,e,t,r,s){let o=e?e.length:0,i=cr&&(n.length>=128||o>=128);if(s){for(let a=0;a<4;a++)so[a]=bt(s,16+a*4)>>>
0;Pp(qr,bt(s,0),bt(s,4),bt(s,8),bt(s,12),i)}else Ma(Kr,Gt,zn,Ze,0),so[0]=Ze[4],so[1]=Ze[5],so[2]=Ze[6],so[3]=Ze[7],Pp(qr,Ze[0]|0,Ze[1]|0,Ze[2]|0,Ze[3]|0,i);o>0&&iv(e),n.length>0&&iv(n),If(qr,o|0,Math.
floor(o/4294967296)|0,n.length|0,Math.floor(n.length/4294967296)|0),tv(qr,so,t,r)}function cv(n){Gt.fill(0),zn.fill(0),ms.fill(0),Ze.fill(0),qr.fill(0),so.fill(0),n&&Np.fill(0)}function lv(n){return n===
void 0?void 0:Nt(n,void 0,"AAD").subarray(0,n.length)}function jE(n){return(e,t,r,...s)=>(Ji(s,!0),{encrypt(o,i){let a=lv(r),c=o.length;rv(c);let l=_p(c+16,i,e,t,a),f=l.subarray(0,c);try{sv(e,t,n);let u=o;
return i&&ss(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),ov(u,f),av(f,a,l,c),l}finally{cv(!1)}},decrypt(o,i){let a=lv(r),c=o.length-16;rv(c);let l=_p(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(sv(e,t,n),av(f,a,Np,0),!al(u,Np))throw new Error("invalid tag");let h=f;return i&&ss(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),ov(h,l),l}finally{cv(!0)}}})}var uv=cl({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},jE(!1));var KE="00".repeat(64),qE=oe(b,M(be));function Bf(n){return{...n,entries:n.entries.slice(0,1)}}var _f=class{to;#e;#t;constructor(e,t=new et){this.to=e,this.#e=t.public;try{let r=Rr.utils.toMontgomerySecret(
He(t.exportSeed()));this.#t=Ve(rw.getSharedSecret(r,Rr.utils.toMontgomery(He(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Bf(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),r=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:KE}}:c),s=re(qE,[v.submit({...e,entries:r}),t]),o=v.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=uv(He(o),new Uint8Array(12)).
encrypt(Rt(re(T,s.length),s));return{...e,entries:r,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function $E(n,e,t){if(t.kind==="Chain"){let{card:o}=t.value;return[...Tn.claimsIn(n,e,t.value),...o?[qd(o)]:[]]}let r=t.kind==="Verdicts"?t.value:"statement"in t?t.statement:null,s=r&&e?.tenures[r.value.
tenure];return s?[on(s.key,v.statement,r)]:[]}async function Pf(n,e,t){try{Mr||await uw($E(n,e,t))}catch(r){if(!(r instanceof Ee))throw r}}function hv(n,e,{head:t,known:r,page:s,settings:o}){let i=s&&WE(new ps(n,o.jumps),e,s),a=t??i;return a?[r&&{start:r.header.position,before:r.peaks,ids:[vt(r.header).id],closing:r.closing},i].flatMap(l=>l?
[{...l,header:a.header,peaks:a.peaks}]:[]):[]}function WE(n,e,t){try{let{commits:r,lastRun:s}=n.walk(e,t),[o,i]=[s.tree.size,r.at(-1)?.header],a=r.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.
map(({hash:h})=>h),[l,f]=[c(s.tree),c(dv(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(r){if(r instanceof Ee)return null;throw r}}function dv(n,e){
return e.reduce((t,r)=>t.push(r),n)}function pv({header:n,peaks:e,start:t,before:r,ids:s,closing:o}){let[i,a]=[dr.EMPTY.fill(n.position,e),dr.EMPTY.fill(t,r)];return!a||i?.root()!==n.tree?!1:i.push(vt(
n).id).descendsFrom(dv(a,s),o)}function Nf({header:n,start:e,ids:t},{stream:r,position:s,id:o}){return r===n.stream&&(t[Number(s-e)]??o)!==o}function mv(n){let e=Te(Zr,n),t=Tn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return y(p&&m,"Signatur\
e"),y(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[Ul(t,e.first),Ul(t,e.second)],
d=GE(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return y(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:hr([],p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let r=Ul(t,e.statement),{tenure:s}=r.value,{stream:o,entry:i}=e.seal,a=i.content;y(a.kind==="Seal","NoConflict");let c=an(t.group,o,i);y(i.author===t.tenures[s]?.key&&jn(i.author,c,i.signature),"Signa\
ture");let l=In(r).find(u=>u.stream===o&&u.position>a.position);y(l,"NoConflict");let f=hr([],t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function Hp(n){return v.precedents(
n).slice(0,32)}function GE(n,e,t){if(t.kind==="OtherPast")return zE(n,e,t.past);if(t.kind!=="Rollback")return VE(n,e);let[{ask:r,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(n.signature)&&v.nonce(Hp(s)).startsWith(r.nonce)&&o===v.ask(r)&&i===n.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return In(n).find(f=>c&&l(f))}function VE(n,e){
let t=In(e);return In(n).find(({stream:r,position:s,id:o})=>t.some(i=>i.stream===r&&i.position===s&&i.id!==o))}function zE(n,e,t){let r=vt(t.header),s=e.value.heads.some(o=>Cn(o,r))&&pv(t);return In(n).
find(o=>s&&Nf(t,o))}var XE=4096,Hf=class{receipts=new jl;contradicted=()=>{};disputed=new Map;hindsight=new xr;proof=null;rollback=null;heads=new ns;record(e,t,r=[]){let{tenure:s}=t.value;for(let o of In(t))this.note(e,o,
s,t);for(let o of r)this.note(e,sf(o),s,null);this.heads.trim(XE)}receive(e){let{tenure:t}=e.value;for(let r of ca(e.value))this.receipts.receive(r,{...vt(r),tenure:t,isOwn:!0,statement:e})}beyondSeal({
group:e,records:t},r,{stream:s,position:o,entry:i}){let a=r.statement??this.heads.get(`${s} ${r.position}`)?.statement;return!a||!i||r.stream!==s||r.position<=o?null:re(Zr,{kind:"BeyondSeal",group:e,records:t,
statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,r){if(r.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,r.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[r.streams[l],[t.get(c)??
[],this.receipts.of(c)].flat()];return(f?hv(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&Nf(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.
value.tenure)){let f=gv({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},r,s,o){if(o.kind==="Snapshot")for(let i of new Set(
r.flatMap(({statement:a})=>a??[])))this.rollback??=gv({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new xr;for(let e of[this.heads,this.disputed,
this.receipts])e.clear()}forget(e,t){this.hindsight=new xr,this.receipts.remove(e,r=>r.tenure===t);for(let[r,{signer:s}]of this.heads)r.startsWith(e)&&s===t&&this.heads.delete(r)}note({group:e,records:t},r,s,o){
let{stream:i,position:a,id:c}=r;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>(p&&this.contradicted(p),new ze(p&&o?re(Zr,{kind:"Fork",group:e,records:t,first:p,
second:o}):null));if(f&&f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function gv(n){let e=re(
Zr,n);try{return{evidence:e,tenures:mv(e).tenures}}catch(t){if(t instanceof Ee)return null;throw t}}function wv(n){let e=n.filter(({statement:t})=>t).sort((t,r)=>Number(t.position-r.position));return[
...new Map(e.map(t=>[t.stream,t])).values()]}var YE=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],Uf=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:r,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(r),c=a.base===Ot(o.current)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return py(o.has(s),c,l.some(
({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(r=>this.ofLanding(r));return dy.findLast(r=>t.includes(r))}mayBeLost(e){let[t,{kind:r,status:s,judged:o}]=[this.of(e),e];return t?s.kind!=="\
Discarded"&&(t==="Lost"||t==="Doubtful"):r==="Message"&&s.kind==="Unknown"&&o!==null}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}judging(e){return{status:{kind:e},judged:this.
sight.chain?.current.record??null,isTold:!1}}isDue(e){return dt(e)?!1:e.status.kind==="Sent"?this.mayBeLost(e):mn(e)&&!this.isJudged(e)&&(e.status.kind==="Lost"||this.mayBeLost(e))}listed(e){let{addressed:t,
landings:r,unanswered:s,since:o,lastDeadline:i}=e,a=e.isTold&&(e.isMoot||mn(e)||this.isJudged(e)),c=!e.isPlain&&(dt(e)||!this.sight.user.asksBeforeRepeating);if(!t||c||a||!this.mayBeLost(e))return null;
let{content:l}=t.entry;if(l.kind==="PassOwnership"&&l.record&&l.user===this.sight.chain?.owner)return null;let{position:f,time:u}=r.at(-1)??{position:s??o,time:i-$n};return{position:f,time:u,addressed:t,
isCertain:this.of(e)==="Lost"}}lost(){return this.record.all().flatMap(e=>this.listed(e)??[])}inDoubt(){return this.record.all().flatMap(e=>{let t=this.of(e);return mn(e)&&(this.isDue(e)||!e.isTold&&t===
"Lost")||t==="Unseen"||t==="Doubtful"?e.stream:[]})}thwarted(e){return this.record.all().filter(t=>{let r=t.status.kind==="Refused"?t.status.refusal:t.status.kind;return t.stream===e&&YE.includes(r)&&
mn(t)&&this.mayBeLost(t)})}firstUndecided(){return this.record.all().find(e=>e.kind!=="Removal"||!e.addressed||mn(e)||this.of(e)!=="Lost"?!1:["Refused","OverQuota"].includes(e.status.kind)?!this.isJudged(
e):!e.isMoot)}at(e,t){return this.record.all().findLast(({landings:r})=>r.some(s=>s.stream===e&&s.position===t))}moved(e,t,r){if(!r.has(t))return this.at(e,t)?.landings.find(s=>r.has(s.position))?.position}messagesIn(e,t,r){
let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<r);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.
changeAll(t=>{let r=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return r!==void 0&&!(t.status.kind==="Sent"&&t.status.position===r.position)&&Xl(t,r)});let e=this.lostCircles();this.record.changeAll(
t=>{let r=e.get(t.stream);return!t.isPlain&&dt(t)&&!!r&&{...Wn(t),stream:r,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(r=>!r.isPlain&&wr(r))){let r=t.status.kind==="S\
ent"?t.stream:null;if(r||dt(t))for(let{stream:s}of t.landings)s!==r&&e.set(s,r)}return e}};function Df(n){return n.flatMap(({statement:e})=>e??[]).sort((e,t)=>t.value.time-e.value.time)}function yv(n,e){let t=new Map(e.map(s=>[s.stream,s])),r=({stream:s,position:o,id:i})=>{let a=t.get(s);return a!==
void 0&&a.position<=o&&a.id!==i};return[...Df(n.filter(r)),...Df(n.filter(({stream:s})=>t.has(s)))]}var Ff=class{directory;underWay=null;constructor(e){this.directory=e}async show(e){let{authority:t,tenure:r}=this.
directory,s=[...new Set(e)].filter(({value:i})=>i.tenure===r).slice(0,8);if(!t||s.length===0)return;let o=Promise.all([this.underWay,...s.map(i=>this.directory.show(t,i))]);this.underWay=o,await o,this.
underWay===o&&(this.underWay=null)}async finish(){await this.underWay}};var Up=class{homes;hasMore;notes;latest;residence;gap;constructor(e,t){this.homes=e,this.hasMore=t;let r=e.flatMap(o=>o.held??[]),s=r.flatMap(({vault:o})=>o.gap??[]);this.notes=r.flatMap(({notes:o})=>o),
this.latest=r.map(({keyring:o})=>o).sort((o,i)=>i.keys.number-o.keys.number)[0]??null,this.residence=r.flatMap(({vault:o})=>o.residence??[]).sort((o,i)=>Number(i.serial-o.serial))[0]??null,this.gap=s.
find(({kind:o})=>o==="Unfollowed")??s[0]??null}at(e){return this.homes.find(({link:t})=>t.server===e)}moveFrom(e){let t=this.at(e);return t&&Ra(t)&&this.residence?.home?.server!==e?this.residence:null}};
function Ra({link:n,held:e}){let t=e?.vault.residence;return!!t&&t?.home?.server!==n.server}function Pn({home:n,homeHint:e}){return e??(n&&{server:n.server,addresses:[]})}async function Xn(n,e){let t=s=>Dp(
n,e,s.link).then(o=>({...s,held:o,error:null}),o=>({...s,held:null,error:o})),r=({link:s})=>`${s.server}@${s.addresses}`;for(let s=[];;){let o=s.flatMap(({held:f})=>[...f?.vault.residence?.home?[f.vault.
residence.home]:[],...(f?.notes??[]).flatMap(u=>u.kind==="Home"?[u.value]:[])]),i=[...n.formerHomes,...o].filter(f=>f.addresses.length===0||hn(f)).map(f=>({hint:f,link:n.links.to(f.server,[f])})),a=Pn(
n);n.home&&a&&i.unshift({link:n.home,hint:a});let c=f=>!s.some(u=>u.held?u.link.server===f.link.server:r(u)===r(f)),l=[...new Map(i.filter(c).map(f=>[r(f),f])).values()];if(l.length===0||s.length===S.
vaultHomes)return new Up(JE(s),l.length>0);s.push(...await Promise.all(l.slice(0,S.vaultHomes-s.length).map(t)))}}function JE(n){let e=new Map,t=({held:r,link:s})=>r?2:Math.min(s.addresses.length,1);for(let r of n){
let s=e.get(r.link.server);(!s||t(r)>t(s))&&e.set(r.link.server,r)}return[...e.values()]}async function Dp({timeLimitMs:n},e,t){if(t.addresses.length===0)throw new Se("PartialList");let r=e.recovery(),
s=r.signed(v.recall,{home:t.server,recovery:r.public});try{let o=(await Je(t,{kind:"Recall",value:s},"Vault",n)).value,i=Jt.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw ot(o,"\
NotRegistered")?new Se("NoAccount"):o}}var jf=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,r]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return r<6e4&&Math.abs(t-r)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):ws()}};function ws(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var xv=2;function di(n){return n==="DeadlinePassed"||n==="DeadlineTooFar"}var Kf=class n{user;directory;router;sealer;ledger=new Hf;losses=new Kl;record=new hi;erased=new lf;fates=new Uf(this.record,this);time=new jf;showing;receipted=()=>{};constructor(e,t,r){
this.user=e,this.directory=t,this.router=r,this.showing=new Ff(t),this.ledger.contradicted=s=>{this.showing.show([s])}}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){
return new n(this.user,this.directory,this.router)}get userKey(){return this.user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}noteSize(e){this.
router.tell({type:"Counted",members:Number(e)})}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+$n}isStale({entry:e}){return e.
deadline<this.time.guess()+$n/2}async ask(e,t,{secret:r,extensions:s,...o}){let i=typeof e=="function"?e:()=>e,{kind:a}=i(),c=["Open","Heads","Check","Homes","HandOff","Preview","Withdraw"].includes(a)?
"live":"history";for(let l=0;;){let f=await this.exchange(c,o,p=>{let{ask:m,request:g}=this.sign(i(),p,this.deadline(),void 0,r?.(),s);return{request:g,async verify(w,x){if(X0(w,m,x))throw o.joined?.(),
new Ce({kind:"Busy",retry_after_ms:0});if(x.kind!=="Verdicts"||Bt(x.value)[0]?.kind!=="Refused"){let A=await t(w,m,x);return{statement:A.statement,value:A}}let{statement:k,verdict:O}=Fl(w,m,x);if(y(O.
kind==="Refused","Shape"),O.value==="WrongHome")throw new N(O.value);return{statement:k,refusal:Ar(O.value)}}}}),{answer:u,chain:h}=f.value,d=h.current.record===this.directory.chain?.current.record;if(d&&
"value"in u)return{...f,value:{...f.value,answer:u.value}};if(f.hangUp(),d&&"refusal"in u&&(!di(u.refusal)||++l>xv))throw new N(u.refusal)}}async submit(e,t,r=!1){return(await this.verdictsOn(e,t,r)).
results}signEntry(e,t,r,s,{after:o=0,pass:i=null,isOver:a=!1}={}){let[{key:c},{group:l},f]=[this.user,this.directory,this.deadline()],u=({status:m,...g})=>g.stream===e&&g.lastDeadline===f&&m.kind==="R\
efused"&&m.refusal==="WrongTurn",h=["Leave","Accept"].includes(t.kind)&&this.record.all().some(u),d=Math.min(Math.max(f+Number(h),o+1),a?1/0:i??1/0),p={...Ii,turn:r,pass:i,signer:c.signerOf(t,e===l)};
return Uo(c,l,e,t,d,p,s)}async turnFor(e,t,r={}){let s=this.signEntry(e,t,$i,void 0,r),{statement:o}=await this.verdictsOn([s],{signal:F()},!1),[i]=Bt(o);return kc(i)??(i?.kind==="Refused"?Ar(i.value):
$i)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?Bf(e):(this.sealer?.to!==t&&(this.sealer=new _f(t)),this.sealer.seal(e))}async verdictsOn(e,t,r){let{value:s,hangUp:o}=await this.
exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(l),nonce:Ft(16),entries:e,home:f,proof:this.proofToBring(e),sealed:null,extensions:[]},h=d=>r&&d.kind==="Verdicts"&&Dl(d.value).verdicts.
length===1;return{request:{kind:"Submit",value:r&&this.directory.isRelay(l)?this.seal(u):u},verify:(d,p)=>J0(d,h(p)?Bf(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(
i.statement);for(let[l,f]of Bt(i.statement).entries()){let u=e[l];if(u?.entry.author!==this.userKey||(f.kind==="Refused"&&uf(this.record,u,Ar(f.value)),f.kind!=="Committed"))continue;let[h,d]=[a.tenures[f.
value.tenure],i.results[l]];if(!h||typeof d!="object")continue;let p={position:d.position,time:f.value.time,stream:u.stream};for(let{record:m}of new Set([h,a.tenures[i.statement.value.tenure]??h]))va(
this.record,u,{...p,record:m});this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){let{value:r,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:l}=this.
sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&Bt(u.value).length>0;return{request:l,verify:(u,h)=>(f(h)?Fl:si)(u,c,h)}});s();let[o]=Bt(r.answer.statement),
i=o?.kind==="Refused"?Ar(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:Th(o,"WrongKey"),mayRead:!i};if(!di(i)||t===xv)throw new N(i)}}askTime(e,t){return this.attempt(this.timeQuestion(
e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:r}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null,proof:null,
channels:[]},e,0);return{request:r,verify:(s,o)=>Fl(s,t,o)}}sign(e,t,r,s=this.user.key.credential,o=Ft(16),i=[]){let{key:a}=this.user,c=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t),proof:this.
proofToBring(e.joins)}:e,l=v.nonce(o).slice(0,32),f={...this.address(t),nonce:l,user:a.public,via:t,expires:r,operation:c,certificate:s,extensions:i};return{ask:f,request:{kind:"Ask",ask:a.signed(v.ask,
f),secret:o}}}homeToBring(e,t){let{homeHint:r}=this.user;return!t&&e.some(({entry:s})=>ad(s.content)===r?.server)?r:null}proofToBring(e){let[{key:t},{group:r}]=[this.user,this.directory],s=e.findLast(
({stream:o,entry:i})=>o===r&&i.author===t.public&&kw(i.content));return s?t.homeProof(ad(s.entry.content)?Pn(this.user):null,r):null}address(e){let{group:t,tenure:r,chain:s}=this.directory;return{group:t,
tenure:r,record:e?null:s?.tenures[r]?.record??null}}async exchange(e,t,r){let s=await this.router.exchange(e,t,(c,l)=>this.attempt(r(c),c,l));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,
breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),await this.showing.finish(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},r,s){
let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async d=>{let p=Il(d);await Pf(o.group,o.chain,p),p.kind==="Chain"&&o.learn(p.value,a?.current.server);let m=p.kind==="Verdicts"?p.value:"statemen\
t"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==a?.current.record)return null;if(!g||p.kind==="\
Chain")throw new or;return{answer:await t(g,p),chain:g,breaks:c}};if(!r)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&a.records.length<=S.handedRecords,
u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(r),request:e,time_left_ms:u,chain:h},accept:l}}};var ZE={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},oo=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${ZE[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},jp=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function $f(n,e,t,r=[]){let{chain:s,homes:o}=await Tf(n,e,()=>en(n)),i=s.current.server===e.server&&t!==
"NewTenure",a=s.current;if(i)await Kp(n,s,e);else{let u=zx(n.user,o),h=p=>s.current.server===e.server||r.includes(p),d=t==="MoveDespiteLoss"?u:await Xx(n,u,s.current.number,h);a=await new qf(n,await yr(
n,s),e).carryOut(d)}n.directory.expect(0,[e]);let c=Jx(n,a.number,e).then(()=>!1,u=>u),l=await Zt(c,n.user.timeLimitMs-Aa,F())===null,[f]=await Promise.all([c,vv(n,o)]);if(f)throw i||f instanceof ze?f:
new ar(f);return l&&await vv(n,o),a}async function Kp(n,e,t){await new qf(n,e,t,ce).ask(null,F())}var qf=class{parts;chain;target;tenure;order;constructor(e,t,r,s=r.server){this.parts=e,this.chain=t,this.
target=r,this.tenure=t.tenures.length,this.order=gn(e.user,t).signed(v.order,{...jr(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).catch(s=>s),r=this.parts.directory.chain?.
tenures[this.tenure];if(r?.server!==this.target.server)throw t??new N("StaleChain");if(r.copied!==null)throw new N("StaleChain");return r}async ask(e,t,r=()=>{}){let[{directory:s,requester:o},{order:i,
target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new N("StaleChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.ask(c,ux,{signal:t,kind:"Direct",troubled:r});
f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new oo(u.value);return u.value}async attempt(e){let{parts:t,chain:r,target:s,tenure:o}=this,i=await this.ask(null,F());if(s.server===r.current.server)
return this.outcomeOf(i,F());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await ht(l=>[this.outcomeOf(i,l),Ip(t,o,s,l)],1/0,F())}catch(c){if(t.directory.tenure>=o||!Fp(c))throw c;
if(!a)await this.mandate(i,null);else if(c instanceof oo&&c.outcome.kind==="Declined"){if(ot(a,"Full"))throw new oo({kind:"NoRoom"});if(!(a instanceof Ce))throw new oo({kind:"Stalled"})}throw c}}mandate(e,t){
let{parts:r,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=gn(r.user,s).signed(v.mandate,i);return Je(Wt(r,o),{kind:"Mandate",value:a},"Done",r.user.timeLimitMs).
then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ht(r=>[this.keepAsking(e,r)],1/0,t)}catch(r){throw Fp(r)||r instanceof ze?r:new jp(r)}}keepAsking(e,t){let r=null,s=()=>(r??=this.ask(null,t).
finally(()=>{r=null}),r);return new Promise((o,i)=>{let a=()=>{s().catch(l=>Fp(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof se)return s();throw l})})().catch(i)})}};function Fp(n){
return n instanceof oo||n instanceof N&&!di(n.refusal)}async function vv(n,e){let[{user:t,directory:r},s]=[n,await Bn(n)];if(s.owner!==t.key.public)return;let o=[...r.sourceLinks(),...e.map(c=>Wt(n,c)),
...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=gn(t,s).signed(v.endorsement,{server:c,group:s.group,chain:r.known});return dn(({signal:u})=>l.
call({kind:"Endorse",value:f},{signal:u}),Aa,F())});await Promise.all(a)}var QE=12e3;function qp(n,e,t=!1){return $p(n,e,{choice:eO(n,e),risks_fork:t})}async function $p(n,e,t){e&&n.directory.expect(0,[e]);try{return await(e?Tf(n,e,()=>Ta(n)):Ta(n))}catch{let r=e?Wt(n,e):eo(
n);return La(n,r,await Vn(n,r).catch(()=>Bn(n)),t)}}function eO({directory:n},e){let t=n.hints.find(r=>r.server===n.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function La(n,e,t,r,s=t){
let{user:o,directory:i}=n,a=tO(t,e.server,s),c=Ca(n,t,a,r),l={kind:"Chain",group:t.group,known:t.records.length,last:null};await Je(e,l,"Chain",o.timeLimitMs).catch(()=>{});let{value:f}=await Je(e,c,"\
Chain",o.timeLimitMs+QE).catch(d=>{throw ot(d,"Stopped")?new Yt:d}),u=t.rival(f)?.chain;if(u&&t.contest(u)!=="Wins"&&!a.overrules)return La(n,e,t,r,u);let h=i.learn(f,e.server);if(h.last===t.last)throw new Ce(
{kind:"NotAllowed"});return h.current.copied!==null&&!t.has(h.current.record)?Ta(n):La(n,e,h,r)}function Ca({user:n},e,t,r,s=e){let o=gn(n,s).signed(v.lossOrder,t),i=dx(n,v.lossOrder(t));return{kind:"\
Reopen",chain:{skipped:0,records:e.records,card:null},order:o,cosignature:i,...r,clock:ws()}}function tO(n,e,t){let[r,s]=[n.partsFrom(t),Zo(n,e)];if(r===null)return s;let o=re(M(St),n.records.slice(r));
return{...s,after:t.lastStrong,overrules:{shared:r,records:o,owner:n.owner,...n.provisions}}}async function Ta(n){return await n.requester.learnTime(F()),(await Bn(n)).current}async function bv(n,e){let t=Fr(
n.user,(await en(n)).chain);if(t.provisions.has_standing_order===e)return;if((await to(n,await yr(n,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new N("StaleChain")}var nO=3,Wf=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,r=await Je(e,{
kind:"Compare",group:t,chain:null},"Branches",fa),s=Tn.verify(t,r.chain.records);for(let o of[s,...r.rivals.map(({records:i})=>Tn.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[r.chain,...r.rivals]){let i=o.card&&Qo(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,r=new Set(this.reached.map(s=>s.server));for(let s=0;s<
nO;s++){let o=[...this.servers.values()].map(c=>Wt(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!r.has(c)&&r.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function kv(n){let e=new Wf(n);return await e.askAll(),e.chains.map((t,r,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Dd(t,o))}))}async function Sv(n,e){
n.directory.expect(0,[e]);let[t,r]=[new Wf(n),Wt(n,e)],s=await t.ask(r);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>b0(
i,a))?await rO(n,r,i,o):ua(n,{skipped:0,records:i.records,card:null},!1),await no(n,t.reached),Ta(n)}async function rO(n,e,t,r){let[{user:s},{group:o}]=[n,jr(t)],i={...Zo(t,e.server),settles:E0(t,r)},
{owner:a,owner_key:c}=Ud(i,t),l=r.find(p=>p.owner===a&&p.provisions.owner_key===c)??t,f={kind:"Kept",rival_loss:Math.max(0,...r.map(p=>p.current.loss))},u=Ca(n,t,i,{choice:f,risks_fork:!1},l),{value:h}=await Je(
e,u,"Chain",s.timeLimitMs),d=Tn.verify(o,h.records);if(d.last===t.last)throw new Ce({kind:"NotAllowed"});if(!Nr(d.records).includes(v.lossOrder(i)))throw new N("StaleChain");ua(n,h,!0)}var sO=1e3;async function Ov(n,e){let[{user:t,directory:r},{chain:s,homes:o},i]=[n,await en(n),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(Fr(t,s).provisions.standby===i&&a){e&&r.
expect(0,[e]);return}let c=await yr(n,s),l=await to(n,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(r.card&&await Kp(n,c,r.card.value.hint),e))throw new Ce({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new N("StaleChain");e&&r.expect(0,[e])}async function Av(n,e){let{user:t}=n,{group:r,records:s,provisions:o}=Fr(t,await Bn(n));if(!o.standby)return null;let i=e?.server===o.standby?e:await Gp(
n,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(v.endorsement,{server:i.server,group:r,chain:a}),l=hx(t,v.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:ws()},u=await Je(
Wt(n,i),f,"Lag",t.timeLimitMs);return{server:i,lagS:u.lag_s,witness:u.witness,isSignedAhead:u.is_signed_ahead}}async function Mv(n){let e=await yr(n,Fr(n.user,await Vn(n,eo(n)))),t={kind:"Standby",value:null},
r=gn(n.user,e).signed(v.amendment,{...jr(e),change:t}),s=await Vn(n,eo(n),{kind:"DismissRiskingFork",value:r});if(s.last===e.last||s.provisions.standby)throw new N("StaleChain");await no(n)}async function Rv(n,e){
let t=await yr(n,Fr(n.user,(await en(n)).chain)),r=xl(t);if(!r)throw new N("NoSuchTarget");let s=e?.server===r.server?e:await Gp(n,r.server),o=Ca(n,t,r,{choice:{kind:"RescueAhead"},risks_fork:!1}),i=await Vn(
n,Wt(n,s),o);if(xl(i)?.after!==r.after||i.provisions.owner_key!==t.provisions.owner_key)throw new N("StaleChain")}async function Wp(n,e,t=!1){let r={choice:{kind:"Rescue"},risks_fork:t},{user:s,directory:o}=n,
i=e??await Gp(n,Ev(await Bn(n)));o.expect(0,[i]);let[a,c]=[Wt(n,i),o.chain],l=c?.owner===s.key.public&&Ev(c)===i.server,f=Fr(s,l?c:await Vn(n,a));if(f.provisions.standby===i.server)return La(n,a,f,r);
if(f.current.server===i.server)return $p(n,i,r);throw new N("NoSuchTarget")}function Ev({provisions:n,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(
({kind:o,value:i})=>o==="Standby"&&i===e.server);return n.standby??(e.copied!==null&&s?e.server:null)}async function Gp(n,e){if(!e)throw new N("NoSuchTarget");let t=f=>f.server===e,r=async()=>(await en(
n)).homes.find(t)??Promise.reject(new N("StaleChain")),{directory:s}=n,[o,...i]=s.savedHints.filter(t);if(!o)return r();let a={kind:"Chain",group:s.group,...s.held},l=await ht(f=>{let u=async d=>await Wt(
n,d).call(a,{signal:f})&&d,h=d=>xt(sO,f).then(async()=>u(d??await r()));return[Promise.any([u(o),...[...i,null].map(h)]).catch(()=>null)]},fa,F())??o;return s.expect(0,[l]),l}var Gf=class extends Ef{handOff(e,t=[]){return $f(this.parts,e,"NewTenure",t)}moveTo(e,t=[]){return $f(this.parts,e,"Move",t)}moveDespiteLoss(e){return $f(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){
return Cp(this.parts,e)}async passOwnership(e,t){let r=async()=>{let o=e===this.id?await yr(this.parts,(await en(this.parts)).chain):null,i=o&&gn(this.parts.user,o).signed(v.ownerChange,{...jr(o),owner:t});
return{kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,r());return e===this.id&&await en(this.parts).catch(()=>null)&&await no(this.parts),s}protectOwnership(){return ba(this.
parts)}setStandby(e){return Ov(this.parts,e)}standby(e){return Av(this.parts,e)}rescue(e){return Wp(this.parts,e)}rescueRiskingFork(e){return Wp(this.parts,e,!0)}signRescueAhead(e){return Rv(this.parts,
e)}dismissStandbyRiskingFork(){return Mv(this.parts)}reopen(e){return qp(this.parts,e)}reopenRiskingFork(e){return qp(this.parts,e,!0)}branches(){return kv(this.parts)}settle(e){return Sv(this.parts,e)}setStandingOrder(e){
return bv(this.parts,e)}};var Vf="ff".repeat(32);function Ia(n){return BigInt(`0x${n}`)}function Lv(n){return n===Vf?null:(Ia(n)+1n).toString(16).padStart(64,"0")}function $r(n,e,t,r,s=o=>o){let i=(Array.isArray(r)?r.map(h=>({
first:h,last:h})):[r]).map(({first:h,last:d})=>[Ia(h),Ia(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=v.mapLeaf(n),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return ce;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let w=Ia(v.mapPath(m.key));return w<h||w>d?null:(a(g,w,w).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,x=u(h,w,g),k=x&&u(w+1n,d,g);return x&&k&&v.mapBranch([x,k])}}}return u(0n,Ia(Vf),i)===t&&f===e.length?l:null}function Cv(n,e,t,r){let{operation:s}=e;y(r.kind==="Listing"&&s.kind==="List","Shape");let o=pn(n,v.ask(e),r.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=r,u=vt(a);y(i.length===1&&
Cn(u,i[0])&&u.stream===s.stream,"Head"),y(v.state(c)===a.state,"Link.Roots"),y(f.kind===t,"Shape");let h={first:s.from,last:l},d=oO(f,c,h);y(d&&(t!=="Channels"||d.every(([p])=>z(p))),"Rows");for(let[,
p]of d)typeof p=="object"&&"extensions"in p&&Mn(p.extensions);return y(d.length>0||l===Vf,"Range"),{statement:o,head:u,roots:c,rows:d,next:Lv(l)}}function oO(n,e,t){switch(n.kind){case"Roster":return Tv(
$r(tr,n.value,e.roster,t,Fs));case"Bans":return $r(j,n.value,e.bans,t);case"Invites":return $r(sc,n.value,e.invites,t);case"Channels":return Tv($r(ac,n.value,e.channels,t,yw));case"Timeouts":return $r(
T,n.value,e.timeouts,t)}}function Tv(n){return n?.every(([,e])=>rs(e.naming))?n:null}function Iv(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,fs(n,e,t)];y(r.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??r.after)&&tt(l,S.
streamNameBytes);return y(i.every(a),"Shape"),{statement:s,offers:i,next:i[S.offers-1]?.circle??null}}function _v({version:n,annex:e},t){return n>=Rs&&(e.turn??-1)>t}function Bv(n,e,t){y(t.kind==="Verdicts","Shape");let r=pn(n,v.ask(e),t.value),{heads:s,verdicts:o}=r.value,[{operation:i},[a]]=[e,o];y(
s.length===0&&o.length===1,"Shape"),y(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&Cr(n.group,f)===c?{statement:r,seal:null,creation:f}:
(y(f.content.kind==="Seal"&&f.author===n.tenures[l]?.key,"Seal"),y(jn(f.author,an(n.group,c,f),f.signature),"Seal"),{statement:r,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function Pv({group:n,operation:e},t){let r=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return r.every(o=>o===n);let s=new Set(e.channels.map(([o])=>o));return r.every(o=>!z(o)||s.has(o))}function Nv(n,e,{
settings:t,below_floor:r}){let[{joined:s},{citation:o},i]=[n.member,e.roots,Jn(e.stream)];y(n.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),y(o>0n&&o<=n.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(r){let{commit:c,roots:l}=r,f=i==="SinceJoin"&&v.state(l)===c.header.state&&l.citation<=s;y(f&&Nl(vt(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...n.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function Vp(n,e,t){let{members:r}=n.roots,s=n.tree.size-ri(n.messages)-r;return{head:aa(n),settings:e,numbering:t,members:r,edits:s<0n?0n:s,tip:n}}function _a(n){return n.kind==="Read"?n.value:n.kind===
"Members"?n.want:null}async function Ba(n,e,t,r,s){let{operation:o}=e,i=_a(o);y(r.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=pn(n,v.ask(e),r.statement),{heads:c}=a.value,l=a.value.verdicts.
at(-1),f=l?.kind==="Pages"?l.value:null,u=Bt(a).slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:
[]).map(I=>[I.stream,I]));y(u.length===(p?o.joins.length:0),"Shape");let g=u.map(I=>(y(I.kind==="Joined"||I.kind==="Refused","Shape"),I.kind==="Refused"?Ar(I.value):null));y(new Set(c.map(I=>I.stream)).
size===c.length&&r.streams.length===c.length,"Shape"),p?y((c[0]?.stream??n.group)===n.group,"Shape"):y(i&&c.length===(z(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),y(Pv(e,c),"Shape");let w=new ps(
n),x=0,k,O=(I,te,ne)=>{w.jumps=I.settings.jumps;let{tip:K,commits:V}=cO(n,w,I,te,ne);y(Zc(I.settings)===K.roots.settings&&rs(...I.settings.namings),"Settings"),Mn(I.settings.extensions);let R=new ur(I.
settings.losses,Ot(n.current),I.settings.jumps);y(R.fits(K.tree.size),"Settings");let D=z(K.stream)?k:void 0,W=D?Nv(D,K,I):lO(e.user,K,I);return Mn(W.extensions),k??={tip:K,member:W},{tip:K,commits:V,
numbering:R,member:W,admission:(D?.member??W).joined}},A=p?r.streams:r.streams.slice(0,1);!p&&r.streams[1]&&O(r.streams[1],c[1],!1);let L=A.map((I,te)=>{let ne=c[te],K=ne&&m.get(ne.stream),V=K!==void 0&&
ly(K.window),{tip:R,commits:D,numbering:W,member:G,admission:ae}=O(I,ne,V),le=o.kind==="Members"&&!z(R.stream)?o.users.map(kt=>v.mapPath(kt)):null,Oe=le?$r(tr,I.membership,R.roots.roster,le,Fs):[];y(Oe?.
every(([,kt])=>rs(kt.naming)),"Rows"),Mn(Oe?.flatMap(([,kt])=>kt.extensions??[]));let Ie=d.get(R.stream);y(Ie===void 0||G.floor<=Ie&&Ie<G.joined,"Membership");let at=p&&(R.stream===n.group||(K?.known??
null)!==null),Ke=(I.settings.seal??G.floor)<G.floor,Qe=at&&!Ke?uO(n,w,R,I):null;hO(R,G,I,t.get(R.stream));let Ge=D??(I.page?w.span(R,I.page.span,I.page.skips,V):[]),lt=[...Ge],Dt=I.page?w.justify(R,I.
settings,I.page,Ge):[];new xr().checkPage(n,{state:{tip:R,settings:I.settings},storedMember:G,page:Ge});for(let kt of Ge)fO(n,kt,e.user,G,I.settings),y(kt.position===W.position(kt.index),"Seal");return(I.
page||x<S.pagesWeight)&&dO(Ge,K?.window??it(0),G.floor,R.tree.size),w.warrant(R.stream,G,[...Ge,...Dt],I.warrants),I.page&&(x+=aO(I.page)),{tip:R,settings:I.settings,member:G,rows:Oe??[],numbering:W,seal:Qe,
page:Ge,sent:lt,admission:ae}});y(iO(r.streams.map((I,te)=>L[te]?.sent??[]))===f,"Pages");let q=L[0]?.page.at(-1);q&&s?.(q.position+1n);let C=await w.finish(),U=L.map(({tip:I,settings:te,member:ne,rows:K,
numbering:V,seal:R,page:D,admission:W})=>({state:Vp(I,te,V),member:ii(ne,V),storedMember:ne,rows:K.map(([G,ae])=>[G,ii(ae,V)]),numbering:V,firstJoined:V.position(d.get(I.stream)??(z(I.stream)?I.tree.size:
ne.joined)),admission:W,seal:R&&C(R),page:D.map(G=>C(af(G,V)))})),H=U.length===_s;return{statement:a,refusals:g,streams:U,mayOmitCircles:H,disputed:[]}}function Hv(n,e){let t=n.streams.filter(e).map(({
state:r})=>r.head.stream);return{...n,streams:n.streams.filter(r=>!e(r)),disputed:t}}function iO(n){let e=n.map(t=>{let r=t.flatMap((o,i)=>o.purge===null?[]:[[BigInt(i),of(o,o.purge)]]),s=t.flatMap(({
index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:r,skipped:s}:null});return e.some(Boolean)?v.pages(e):null}function aO({
span:n,skips:e,purges:t}){return[n,...t].reduce((r,{slots:s})=>r+s.length+1536,e.length)}function cO(n,e,t,r,s){let o=a=>{y(a&&Cn(vt(a),r),"Head"),y(Gs(a)===n.current.number,"Tenure")};if(t.head){let{
header:a,peaks:c,roots:l}=t.head;return o(a),{tip:Yd(n.group,a,dr.EMPTY.fill(a.position,c),l)}}y(r&&t.page?.span.closing.length===0,"Head");let i=e.walk(r.stream,t.page,s);return o(i.commits.at(-1)?.header),
e.checkUnderstood(),i}function lO(n,{roots:e,tree:t},{settings:r,membership:s}){let o=v.mapPath(n),i=$r(tr,s,e.roster,{first:o,last:o},Fs)?.[0]?.[1];y(i&&rs(i.naming)&&i.floor<=i.joined&&i.joined<t.size,
"Membership");let a=r.full_since;return y(a===null||a>i.joined||i.floor===a,"Membership"),i}function fO(n,e,t,r,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,n.current.number];if(!z(i.stream)){
if(o===r.joined)y(i.time===r.joined_at&&Ur(e,t),"Membership");else if(o===r.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;y((a?.kind==="Create"?a.history:h)==="Full","Membershi\
p")}}let l=e.position>=Ot(n.current),[f,u]=s===null?[l,l]:[o>s,o>=s];y(f===i.tenure>=c&&u===Gs(i)>=c,"Seal")}function uO(n,e,t,{seal:r,settings:s}){let o=n.current.number;if(!r)return y(s.seal===null&&
(t.stream!==n.group||o===0||n.current.copied!==null),"Seal"),null;let i=e.single(t,r),{header:a}=i;return y(a.class==="Seal"&&Gs(a)===o&&a.position===s.seal,"Seal"),i}function hO(n,e,{known:t},r){r&&(y(
r.position<n.tree.size,"Rollback"),!(r.position<e.floor||Cn(aa(n),r))&&y(t&&Nl(r,t,n),"Fork"))}function dO(n,e,t,r){let{start:s,end:o}=zs(e,t,r),[i,a]=[n[0]?.index,n.at(-1)?.index];if(i===void 0||a===
void 0){y(s===o,"Range");return}y(ha(e)||a-i+1n===BigInt(n.length),"Skipped"),y(s<=i&&a<o,"Range"),y(Vs(e)?i===s:a===o-1n,"Range"),y(n.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function zp(n,e,t,r){let[{head:s},{joined:o}]=[n.state,n.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(n.page),s],l=a&&Ur(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:w,
streams:x}=await Ba(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(x[0]?.page??[]):void 0,O=k&&Ur(k,m.user);return y(O!==null,"Membership"),{statement:w,admitter:O}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:r});if(d(),!h.answer.admitter)throw new N("NoAccess");return h.answer.admitter}var pO=1e3;async function*Uv(n,[e,t],r,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(r.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
pO)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},x=n(w,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return x.catch(()=>{}),{start:f,take(){return p(),x.then(k=>({view:k,ahead:d}))}}};r.addEventListener("abort",c);try{for(let f=e,u;f<i;){r.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=$e(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{r.removeEventListener(
"abort",c),c()}}function Xp(n){return n instanceof Ee&&["Rollback","Fork"].includes(n.failure)}function Dv(n,e){return n instanceof se&&jt(n.errors).some(t=>t instanceof Ee&&t.failure===e)}function Yp(n){return n instanceof
ze||n instanceof se&&jt(n.errors).some(Xp)}var Pa=class extends Error{};async function Fv(n,{readAt:e,sealOf:t}){let{state:r,storedMember:s,page:o}=await e(n.position);if(n.position<s.floor||o.some(({
id:h})=>h===n.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,r.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Gs(d.header)>n.tenure?c=
h:a=h+1n}if(a===s.floor){let{seal:h,creation:d}=await t(n);if(d&&_v(d,n.tenure))return{stream:n.stream,position:0n,entry:null};if(!h||h.position>=s.floor)throw new Pa;return h}let l=await i(a);if(l?.entry?.
content.kind!=="Seal"||l.header.tenure!==n.tenure||(await i(a-1n))?.id!==l.header.previous)return null;let f={stream:l.stream,position:a,entry:l.entry};if(n.position>a)return f;let u=await i(n.position);
return u&&u.id!==n.id?f:null}function jv({value:n,signature:e}){let t=jh(n.heads).slice(0,-1),r=new Map(n.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=r.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??ce),a=[...n.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...n,heads:n.heads.slice(o,o+1),verdicts:a},signature:e}}}var mO=3,gO=2*_s;function Kv(n){let e=n.hidden().map(t=>t.filter(({isOwn:r})=>!r));wO(n,e.filter(t=>t.length>0))}function qv(n,e){let t=new Map;for(let r of n.hidden().flat()){let s=r.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Bo(o,v.statement,s)?jv(s):null)}r.statement=t.get(s)?.(r)??s}}}function wO(n,e){let t=e.reduce((s,o)=>s+o.length,
0),r=mO*Math.max(e.length,gO);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=r||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=n.floor(i.stream);yO(n,
o),n.add({stream:i.stream,position:i.position,id:ce,tenure:a}),n.setFloor(i.stream,c),t-=o.length-1}}function yO(n,e){let t=new Set(e);e[0]&&n.remove(e[0].stream,r=>t.has(r))}var xO=1e3,Jp=it(0),$v={joins:[],tail:null,expected:[],windowOf:()=>Jp},zf=class n{requester;cursors;heads=new Map;unasked=new Set;follows=new Rf;modes=new Map;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=S.
slots;constructor(e,t=new ci){this.requester=e,this.cursors=t,this.checks=new ui(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,r]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=r.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...r].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:r,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:r}=ro(e);for(let s of t)
this.hold(s);for(let s of r)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:r},s]=[ro(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...r].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,r=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||r.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:r}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),r.add(s)),r.remove(e,o=>o.position<t&&!this.lasts(o)),t===pr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}r.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:r,tail:s},o){let i=[...this.follows.channels].sort().map(l=>[l,(s&&(this.modes.get(l)??s))??"Full"]),a=()=>[...new Set([...this.heads.keys(),
...e])].filter(l=>!z(l)),c=()=>[...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:r,wants:c(),tail:s,home:null,proof:null,channels:i}),o)}async open(e,t){
let{disputed:r}=this.requester.ledger;for(let[s,o]=[new Set(r.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...r.keys()].filter(c=>!s.has(c));if(a.length===0||!Yp(i)||this.
rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,r=[]){let s=!1,o=()=>{s=!0},i=await this.snapshotOf(e,{...t,joined:o}).catch(u=>{throw s&&u instanceof se?new ar(u):u}),{answer:a,breaks:c}=i.
value,[l]=a.streams,f=e.joins.some(({stream:u},h)=>u===l?.state.head.stream&&!a.refusals[h]);l&&f&&c===this.requester.breaks&&(this.ownJoin=l.admission);for(let u of a.streams){let{stream:h}=u.state.head;
try{this.has(h)||await this.admit(u,c,a.statement,t.signal),await this.checkReceipts(u,t.signal);let d=e.windowOf(h);(Vs(d)||z(h))&&await this.checkFloor(u,c,d,t.signal)}catch(d){if(i.hangUp(),!Na(d)||
r.includes(h)&&c===this.requester.breaks)throw d;return this.confirmed(e,t,[...r,h])}}return i}async admit(e,t,r,s){let{head:o}=e.state,i=await zp(e,t,this.requester,s);if(t!==this.requester.breaks)throw new N(
"NoAccess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:r.value.tenure,statement:r},void 0,e.page)}async probe(e){let{value:t,hangUp:r}=await this.open($v,{signal:e});
return r(),t.answer}async read(e,t,r,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,np(
t,f=>c.index(f)),r,{isGap:s,...o});if(i.every(f=>l.numbering.index(f)===c.index(f)))return l}throw new se([new nt("the group's authority",new Ee("Settings"))])}async readIndexes(e,t,r,s){let{breaks:o}=this.
requester,i=await this.readPage(e,t,r,s);try{return await this.checkReceipts(i,r),await this.checkFloor(i,o,t,r),i}catch(a){if(!Na(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,r,s)}}async checkFloor(e,t,r,s){
let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.storedMember];if(z(o)){a>zs(r,0n,i+1n).start&&await this.checkAdmission(e,t,s);return}r.kind==="MessagesBefore"&&e.page.length>0||a<=zs(r,
0n,i+1n).start||this.admitted.get(o)===c||(await zp(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},r,s){if(this.ownJoin===t)return;
if((await this.readPage(e.tip.group,{kind:"From",start:t,count:1},s)).admission!==t||r!==this.requester.breaks)throw new N("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,r){let{receipts:s}=this.
requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,pr).length<ey?null:s.oldestWindow(e,i,pr)};try{return await this.readReceipts(e,pr,o,t,r)}catch(i){if(!Na(i)&&!this.requester.ledger.disputed.
has(e))throw i;return(await this.snapshotOf($v,{signal:t})).hangUp(),await this.readReceipts(e,pr,o,t,r),!0}}checkReceipts({state:{head:e},storedMember:t},r){return this.checkReceiptsIn(e.stream,t.floor,
e.position,r)}async checkReceiptsIn(e,t,r,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,$e(o.floor(e),t),r);await this.readReceipts(e,t,i,s)}readReceipts(e,t,r,s,o){let i=c=>async l=>{
let{floor:f}=(await this.readPage(e,c,l)).storedMember;if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new N("NoAccess")},a=()=>{let c=r();return c&&i(c)};return this.checks.untilDone(a,
s,o)}async readPage(e,t,r,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.
snapshot(l,{...s,signal:r,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,S.slots)),f.answer.streams[0]}catch(l){let f=Math.
floor(a/S.bodyBytes);if(!(l instanceof se)||f===0||o<=1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},r,s)}}pages(e,t,r,s,{isGap:o=!1,ofMessages:i=!1}={}){
return Uv((c,l,f)=>this.read(e,c,l,o,f),[t,r],s,{isGap:o,ofMessages:i})}async members(e,t,r){let s=new Map;for(let o=0;o<t.length;o+=S.namedUsers){let i=t.slice(o,o+S.namedUsers),a=()=>({kind:"Members",
want:this.want(e,Jp),users:i}),{value:c,hangUp:l}=await this.snapshot(a,{signal:r});l();let f=c.answer.streams[0];await this.checkReceipts(f,r);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,r,{
from:s=ce,rows:o=xO}={}){let i=s;for(;i!==null;){let a={kind:"List",stream:e,map:t,from:i,rows:o},[c,{breaks:l}]=[this.heads.get(e),this.requester],f=[...this.requester.ledger.receipts.of(e),...c?[c]:
[]],u=(g,w,x)=>{let k=Cv(g,w,t,x);return l===this.requester.breaks&&Wv(f,[k.head]),k},{value:h,hangUp:d}=await this.requester.ask(a,u,{signal:r}).catch(g=>this.yieldToSeals(g,r,e));d(),this.checkUndisputed(
e);let p={...h.answer.head,tenure:h.chain.current.number,statement:h.answer.statement};p.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(p),await this.checkReceiptsIn(e,p.position,p.position+
1n,r);let m=this.requester.losses.numbering(e);this.requester.losses.numbered.get(e)!==h.answer.roots.settings&&({numbering:m}=await this.read(e,Jp,r)),h.breaks===this.requester.breaks&&(yield{rows:h.
answer.rows,numbering:m},i=h.answer.next)}}async*offers(e){let t=ce;for(;t!==null;){let{value:r,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},Iv,{signal:e});s(),yield*r.answer.offers,t=r.
answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,r){let{chain:s,ledger:o}=this.requester;if(!s||!Yp(e))throw e;r&&this.checkUndisputed(r),
await this.requester.showing.finish(),Dv(e,"Fork")&&await this.seekProof(t);let i=new n(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&!o.disputed.has(h),c=[...this.heads.values(),
...o.receipts.all()].filter(a);c.sort((h,d)=>Number(h.position-d.position));let l=e instanceof ze?[e]:[],f=async({stream:h,tenure:d,statement:p})=>{let m={kind:"Seal",stream:h,tenure:d,shown:p??null},
{value:g,hangUp:w}=await this.requester.ask(m,Bv,{signal:t});return w(),g.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(h,{kind:"From",start:m,count:1},t),sealOf:f},
p=0n;try{for(let m of c.filter(g=>g.stream===h)){p=m.position;let g=await Fv(m,d);if(!g)continue;let w=c.map(x=>x.tenure===m.tenure?o.beyondSeal(s,x,g):null);l.push(new ze(w.find(Boolean)??null)),this.
giveUp(m,$e(m.position,g.position),i.heads.get(h));break}}catch(m){if(Na(m))continue;if(m instanceof Pa){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===0)throw m;break}}throw r&&l.length===0&&
this.checkUndisputed(r),o.proof?.tenures.every(h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new ze(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??e}checkUndisputed(e){if(this.requester.
ledger.disputed.has(e))throw new ze(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,r=Hv(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())r.disputed.
includes(s)||t.delete(s);for(let s of r.disputed)this.hide(s,pr);return r}async seekProof(e){let{requester:t,heads:r}=this,s=async(o,i,a)=>{let c=await Ba(o,i,new Map,a);return t.ledger.keepProof(o,r,
a),c};for(let{stream:o,position:i,statement:a}of[...r.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",
value:c},s,{signal:e})).hangUp()}catch(l){if(!Na(l))return}}}giveUp({stream:e,tenure:t},r,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.
cursors.rewind(e,this.requester.losses.giveUp(e,r)),this.rewinds++}crossLoss(e,t){let{ledger:r,losses:s}=this.requester;s.setAside(e,[...this.heads.values()],r.receipts.all());for(let l of[this.heads,
this.unasked,this.admitted,r])l.clear();this.ownJoin=null;let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.loss===l)),{cursors:a,left:c}=this.cursors.
saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ot(i))}snapshot(e,t){let r=e(),s=_a(r)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,{
linked:t,turn:r,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:C})=>!o.disputed.has(C),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,C])=>a(C))),promised:i.all().filter(a),
breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),d=()=>(h!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,m=()=>{let C=wv([...f.values(),
...u].filter(({stream:te})=>te===(_a(l)?.stream??te))),U=[...new Set(C.flatMap(({statement:te})=>te?.signature??[]))],H={salt:Ft(16),signatures:U},I=Hp(H);return p.set(v.nonce(I).slice(0,32),{named:C,
precedents:H}),I},g=new WeakMap,w=async(C,U,H)=>{try{let I=await Ba(C,U,f,H,t);return Wv(u,I.statement.value.heads),g.set(I,H),I}catch(I){if(!Xp(I))throw I;H.kind==="Snapshot"&&this.requester.showing.
show(yv([...f.values(),...u],H.statement.value.heads)),o.keepProof(C,f,H);let te=p.get(U.nonce);throw te&&o.keepRollback(C,te.named,{ask:U,precedents:te.precedents},H),I}},x=await this.requester.ask(d,
w,{...s,secret:m}).finally(()=>r),{chain:k}=x.value;if(k.current.record!==this.requester.chain?.current.record)return x.hangUp(),this.continuation(e,s);let O=l.kind==="Open"?this.withoutDisputed(x.value.
answer):x.value.answer,{statement:A}=O;try{let C=_a(l);C&&this.checkUndisputed(C.stream);let U=O.streams.flatMap(({page:H})=>H);o.record(k,A,U);for(let H of O.streams)o.hindsight.checkPage(k,H)}catch(C){
throw x.hangUp(),C instanceof Ee?new se([new nt("the group's authority",C)]):(o.keepProof(k,f,g.get(x.value.answer)),C)}let L=l.kind==="Open"?this.vanished(O,f,u):[],q=l.kind!=="Open"||this.hasRoomFor(
A.value.heads);for(let{state:C,storedMember:U,page:H}of O.streams){let{survivors:I,rewind:te}=this.requester.losses.follow(k,C);for(let V of I)i.add(V);te!==null&&this.cursors.renumber(C.head.stream,te);
let ne=C.head.stream!==k.group&&!z(C.head.stream);if(!q&&ne&&!this.has(C.head.stream))continue;let K=f.get(C.head.stream);this.hide(C.head.stream,U.floor),i.trees.set(C.head.stream,C.tip.tree),this.hold(
{...C.head,tenure:k.current.number,statement:A},K&&K.position>=U.floor?K:void 0,H)}if(l.kind==="Open"){let C=new Set(O.streams.map(({state:H})=>H.head.stream)),U=H=>C.has(H)||z(H)&&C.size>0;for(let{stream:H}of[
...f.values(),...u])U(H)||this.hide(H,pr)}return Kv(i),qv(i,k),L.length>0&&await this.requester.showing.show(Df(L)),{...x,value:{answer:O,chain:k,breaks:h}}}vanished({streams:e,statement:t},r,s){let{receipts:o,
disputed:i}=this.requester.ledger,a=new Map(e.map(({state:l,storedMember:f})=>[l.head.stream,f.floor])),c=r.get(t.value.group)?.statement?.value.time??0;return[...r.values(),...s.filter(l=>(l.statement?.
value.time??0)>=c)].filter(({stream:l,position:f})=>!z(l)&&!i.has(l)&&f>=o.floor(l)&&f<(a.get(l)??pr))}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(
t.map(({stream:r})=>r)).size<=_s}};function Na(n){return n instanceof N&&n.refusal==="NoAccess"}function Wv(n,e){let t=new Map(e.map(({stream:r,position:s})=>[r,s]));for(let{stream:r,position:s}of n)y(
s<=(t.get(r)??s),"Rollback")}var Xf=class{parts;last=Promise.resolve();constructor(e){this.parts=e}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,Gl),this.parts.hastenOutbox()}repeat(e){let t=this.last.then(
()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e}){let{fates:t,record:r}=this.parts.requester,s=r.find(Tt(e.entry));return s&&t.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,
requester:r,reader:s,directory:o,courier:i,erasures:a}=this.parts;await t.persist(),await a.repeat();let[{record:c},l]=[r,this.listed(e)];if(!l)return null;c.change(l,r.fates.judging("Waiting"));let f=await i.
rounds(new Dr(r,l)).catch(d=>{throw d instanceof fn&&c.change(c.latest(l)??l,{status:l.status}),d}),u=c.latest(l);if(!u||u.status.kind==="Sent"||u.status.kind==="Discarded")return f;if(u.status.kind===
"Lost"||u.status.kind==="Refused"&&u.status.refusal==="AlreadyMember")return c.change(u,{isTold:!0}),null;if(u.status.kind==="Refused")throw Ln(e.addressed,u.status.refusal);if(u.status.kind==="OverQu\
ota")throw new yt(u.status.quota);let h=(await s.probe(F())).streams.map(({state:d})=>d.head.stream);throw h.includes(u.stream)?new Kt([u.addressed??e.addressed],new N("DeadlinePassed")):h.includes(o.
group)?new N("NoAccess"):new ir}};var Yf={alone:1e4,relayed:6e5};function vO({purpose:n,is_relayed:e,answered_ago:t},{standing:r,failing_for:s}){let{alone:o,relayed:i}=Yf;return r==="Home"||r==="Authority"||n==="Upkeep"&&(t??1/0)<i?null:
n==="FirstCheck"?o:n==="Check"?Math.min(Math.max(s??i,o),i):e?r==="Former"?null:i:o}function Gv(n,e){let[t,r]=[vO(n,e),e.asked_ago??1/0];return t===null||r<t/2?"No":r<t?"Soon":n.is_relayed&&["FirstChe\
ck","Check"].includes(n.purpose)?"One":"Now"}function Vv(n,e){let t=e-n*1e3;return Math.abs(t)<Yf.alone?Math.max(t,0):null}function zv({witness:n,time:e,record:t,path:r,signature:s},o){let i=(c,l)=>v.vouchNode(c<l?[c,l]:[l,c]),a=r.reduce(i,v.vouchLeaf(t));return o.has(t)?[n,v.vouch({witness:n,time:e,root:a}),s]:null}var bO=1e3,Xv=["Soon","One","Now"],kO=1e4,Yv={least:30,most:3600};function Jv({first:n,last:e}){return Math.min(Math.max(e-n,Yv.least),Yv.most)}function SO(n,e){return{first:n?Math.max(n.first,e-2*Jv(
n)):e,last:e}}function EO(n){let e=ws()-n.last;return e>=0&&e<Jv(n)}var Ha=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){return Math.
max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Jf=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=t}wanted(e,t){
let{card:r,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Xv):[]).map(({server:a})=>a).slice(0,_c);return e==="Direct"?{witnesses:i,held:[s.known,r?.value.serial??0n]}:i.length>0?{witnesses:i,
held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,r,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;if(!i||!this.
user.vouches)return;let a=this.sourcesDue(t,r,Xv).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?Vv(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??1/0))
return[];let u=zv(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await Vc(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,r,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await Zt(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(bO,r/2),s);let[{silences:i},a]=[this.directory,ws()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,SO(i.get(c),a));this.answered=new Ha}heard(e,t){this.asked.
set(e,{at:new Ha(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,r){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return r.includes(Gv(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let r=this.sourcesDue(e,t,["One"]),s=r.splice(Math.floor(Math.random()*r.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[r,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new Ha,isSilent:!0,failingSince:r?.failingSince??null,awaited:null},a=dn(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),kO,F(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!r?.isSilent&&!(s&&EO(s))&&(o.awaited=a),this.asked.set(e,o)}};var OO=n=>["Lied","Declined"].includes(`${rl(n)}`),Zf=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit,e.line_limit):
e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:r,
user:s}=this.router;e.kind==="Chain"&&r.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===r.chain?.current.server&&(this.challenge={asked:o,
address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:r,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="Cu\
tOff"))return;this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?r.show(s):this.router.carryIfUnserved()).then(i,i)}async pingUntilSilent(e,t){let{directory:r}=this.router,s=o=>e.call({kind:"Chain",group:r.
group,...r.held},o);for(;;){await xt(S.idleStatusRepeatMs+S.statusPeriodMs,t);let{outcome:o}=await dn(s,qn(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),r=i=>this.
time(null,i,e),{outcome:s,errors:o}=await dn(r,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let r=new AbortController;
this.homeHasSpoken=xt(S.firstStatusMs+e.path.timeoutMs(),r.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(r.abort(),a.kind==="Status"&&["CutOff","Congested"].includes(a.value.kind))throw new Error(
"it is cut off, or its link is full");return l},{outcome:o,errors:i}=await dn(a=>this.time(e,{...a,isInterim:s},t),t,F(),this.router.user.home??void 0);r.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,r){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,r),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,r)}}async search(e,t,r){let{router:s}=this,{directory:o,user:i}=s,{signal:a}=this.
renew(),c=s.authority?.addresses.join(),l=[...o.searchLinks().filter(g=>g.addresses.join()!==c),...i.home?[i.home]:[]],[f,u]=[l[e],performance.now()],h=e>0?this.sourceErrors:[];f&&this.sourceErrors.length===
0&&(this.sourceErrors=[new nt(`${f.addresses}`,"no answer")]);let{outcome:d,errors:p}=f?await dn(g=>o.ask(f,g),t,a,f,r):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&d==="Answered"&&s.corroboration.
heard(f,performance.now()-u),f!==i.home&&!(f?.server===s.authority?.server&&s.isDirect)&&f?.disconnect(),a.aborted)return;this.sourceErrors=[...h,...p];let m=e+1>=l.length;m&&!s.authority&&s.failHopeless(
g=>o.usable?OO(g):!!ud(this.sourceErrors)),s.tell({type:"Searched",outcome:d,is_last:m})}async vouch(){let[{authority:e,user:t},r]=[this.router,this.challenge];if(!e||!t.home||!r)return;let s=t.home.at(
r.address);await dn(async i=>{let{first:a}=await e.call({kind:"Attest",value:r.asked.nonce},i);a.kind==="Attested"&&await s.call({kind:"Reached",value:a.value},i)},qn(0),F()),this.router.isDirect||e.disconnect()}renew(){
return this.errand=new AbortController,this.errand}};var Qf=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};sentOn=null;isSilent=!1;abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,r,s){this.
router=e,this.request=t,this.terms=r,this.caller=s,r.signal.addEventListener("abort",this.abort)}send(e,t){let r=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),r&&this.terms.lane===
"live"&&t?.disconnect();let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}recall(){this.drop("Home","Direct")}reopen(){this.
sentOn?.status==="Congested"&&this.router.user.home?.avoid(this.sentOn.address),this.sentOn&&this.fail("Home",this.errors.Home,this.sentOn.status),this.calls[this.way]?.abort(this.way==="Home"?new Error(
"the home has failed a request"):new ti)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),
this.router.end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,r){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].
length===0&&(this.errors[e]=[new nt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.
request,{lane:i.lane,wanted:s.corroboration.wanted(e,c),signal:r,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},inLine:()=>e===
"Direct"&&this.tell(e,"Overloaded"),silent:()=>{i.troubled?.(),this.tell(e,"Silent")}})}catch(h){if(r.aborted||!(h instanceof se))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&
await s.corroboration.takeStaples(t,e,c,f.staples),f.kind!=="Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),r),e==="Direct"&&await s.errands.homeHasSpoken,r.throwIfAborted(),
f.kind==="Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(u);try{let h=await a.accept(f);if(r.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){r.aborted||this.fail(e,[new nt(u,h)])}}discard(e,t,{
address:r,first:s}){this.drop(e),this.terms.lane==="live"&&s.kind==="Snapshot"&&t.disconnect([r]),this.fail(e,[new nt(r,new Error("its tenure has ended"))])}win(e,t,r,{address:s,next:o}){let{router:i}=this,
a=e==="Direct"&&this.calls.Home?.signal.aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,
isViaHome:e==="Home",hangUp:()=>this.hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(r.at(s),d),d=>(l(),this.isSilent=!0,r.avoid(s),i.exchange("live",{signal:d,kind:"Upkeep",purpose:"\
Upkeep"},i.askTime).then(({hangUp:p})=>p(),()=>{}))).catch(d=>{if(d instanceof ti)return{kind:"Renew"};throw d});return h&&this.isSilent&&this.tell(e,{Heard:0}),this.isSilent=!1,h?.kind==="Status"&&this.
heed(e,h,s),h?.kind==="Tail"&&this.stay(),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&r.avoid(s),this.fail(e,[new nt(s,c)]),this.hangUp()}})}heed(e,t,r){let{router:s}=this;if(e==="Direct")return!1;if(t.
kind==="Status"){let o=!["Waiting","Idle","Overloaded","Congested"].includes(t.value.kind);t.value.kind==="Overloaded"&&this.isExcusedBy(t.value.value)&&this.tell(e,"Overloaded"),o&&!this.isAnswered&&
this.terms.troubled?.(),o&&(this.errors.Home=[new nt(r,"it cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority,{kind:a}=t.value;(a==="CutOff"||a==="Congested")&&!i&&this.goOn(
a,r),a==="UpstreamDown"&&!this.isAnswered&&this.tell(e,"Down"),a==="Idle"&&this.sentOn?.status==="CutOff"&&this.stay()}return s.errands.heed(t,r)}goOn(e,t){this.isAnswered?(this.sentOn={status:e,address:t},
this.tell("Home",e==="CutOff"?"SentOn":e)):this.fail("Home",this.errors.Home,e)}stay(){this.sentOn&&this.tell("Home",{Heard:0}),this.sentOn=null}isExcusedBy(e){let[{directory:t,guessTime:r},{purpose:s}]=[
this.router,this.terms];return!(s==="Check"||s==="FirstCheck")&&!this.isAnswered&&!!t.chain&&z0(t.chain,e,r())}fail(e,t,r=rl(t)){this.calls[e]?.abort(t[0]),this.errors[e]=t,this.router.errands.help(e,
r),this.tell(e,{Failed:r==="Unavailable"&&this.terms.isGap?{Busy:0}:r}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){this.router.tell({type:"\
Call",request:this.request,way:e,news:t})}};var AO=1.5,eu=class{user;directory;askTime;guessTime;carryIfUnserved;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,r,s,o){this.user=e,this.directory=t,this.askTime=r,this.guessTime=
s,this.carryIfUnserved=o,this.id=e.dispatcher.add(this),this.errands=new Zf(this),this.corroboration=new Jf(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.
addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&
this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,r){return new Promise((s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?AO:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),
this.noteChange();let f=this.user.dispatcher.hold(this);this.exchanges.set(f,new Qf(this,f,{...t,lane:e,attempt:r},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);
this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){this.user.dispatcher.release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(
this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="request"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.
authority):e.type==="Recall"?t.recall():e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){
let{authority:e,directory:t,place:r}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;if(this.place={name:s,authority:e,hints:t.hints},r?.name!==s?this.tell({type:"Moved",is_located:e!==null}):
r.hints!==t.hints&&this.tell({type:"Hinted"}),r?.authority?.server!==e?.server){for(let o of this.exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();r?.authority?.disconnect()}}errorOf({Home:e,
Direct:t}){let{checkErrors:r,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...r.filter(({cause:c})=>ot(c,
"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return js(i,t.length>0?t:a?e:[])}};async function Zv(n,e,t,r){y(r.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=r.statement.value,a=s[0]&&t.get(s[0].stream);y(a,"Shape");let c=Hl(n,r.statement);y(o===null,"OtherRequest");let l=new ps(
n,a.settings.jumps),f=[],{tip:u,settings:h,numbering:d}=a,p=u.tenure;for(let w of r.steps){if(w.kind==="Slots"){let x=l.link(u,w.value,S.slots-f.length);for(let k of l.isBeyond?[]:x.commits)gp(k,h),wp(
k,h),k.entry&&(h=vf(h,k.entry,k.index)),p=k.header.tenure,(h.jumps!==d.jumps||h.losses!==d.losses)&&(d=new ur(h.losses,Ot(n.tenures[p]??n.current),h.jumps)),f.push(k);u=x.tip}else u=l.skip(u,w.value,e);
y(l.isBeyond||Zc(h)===u.roots.settings,"Settings")}y(!l.isOwedASlot,"Skipped"),y(s.length===1&&Cn(aa(u),s[0]),"Head"),y(i>=p,"Tenure"),l.checkUnderstood(),Mn(zc(c.value)),yp(f),y(rs(...h.namings),"Set\
tings"),new xr().check(n,f),l.warrant(u.stream,null,f,r.warrants);let m=await l.finish(),g=Gy(f.map(w=>af(w,d))).filter(({header:w})=>e!=="Heads"||w.class!=="Message");return{statement:c,commits:g.map(
m),state:Vp(u,h,d)}}async function tu({state:n,storedMember:e,numbering:t},r,s){let[o,i]=[e.floor,n.head.position+1n];n.tip.time<r&&(o=i);for(let a=o;r>0&&o<i;a=(o+i)/2n){let[c]=(await s({kind:"From",start:t.position(a),
count:1})).page;c&&c.header.time<r?o=a+1n:i=a}return t.position(o)}var Qv=4,nu=class{reader;followsAll;listed={root:ce,all:[]};constructor(e,t){this.reader=e,this.followsAll=t}async fromJoin({streams:e},t,r){let s=async i=>{let{stream:a}=i.state.head;if(!z(a)||t.progress(
a))return i;let c=Jn(a)==="Full"?e[0]?.member.joined_at??0:0;return{...i,firstJoined:await tu(i,c,l=>this.reader.read(a,l,r))}},o=[];for(let i=0;i<e.length;i+=Qv)o.push(...await Promise.all(e.slice(i,
i+Qv).map(s)));return o}async followNew({head:e,tip:t},r){if(!this.followsAll)return!1;if(t.roots.channels!==this.listed.root){let i=[];for await(let{rows:a}of this.reader.list(e.stream,"Channels",r))
y(i.push(...a.map(([c])=>c))<=S.channels,"Rows");this.listed={root:t.roots.channels,all:i}}let{follows:s}=this.reader,o=s.channels.size;for(let i of this.listed.all)s.channels.has(i)||s.choose(i,!0);return s.
channels.size>o}};var ru=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let r=e.saved();for(let[s,{messages:o}]of[...r.cursors,...r.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(r=>Qt(r)>0)||[...t.trails.values()].some(r=>r.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new Zs(t).settleUnseen(up(e)))}settle({
streams:e},t,r){let{cursors:s}=this,o=new Map;for(let a of e)o.set(a.state.head.stream,this.settleShown(a,t.current.loss,r));let i=new Set(o.keys());for(let[a,c]of s.trails){let l=!o.has(a)&&c.loss!==
t.current.loss&&c.settleUnseen(up(t));l&&(o.set(a,[l]),this.group.rewind(a,l.start),this.delivered.delete(a))}return[...o].flatMap(([a,c])=>c.map(l=>({stream:a,...l,isCertain:i.has(a)})))}settleShown({
state:e,numbering:t,member:r,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=Xe(this.delivered.get(a)??c?.messages??0n,l&&l.loss!==o?l.end:0n),u=$e(
f,c?.messages??f);this.delivered.set(a,t.renumbered(u));let h=i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[],d=l&&l.loss!==o?l.settleShown(o,t):[],p=l?.fallTo(r.floor);if(p){let{commits:m,messages:g}=p[1].
messages===0n?Gn(s):p[1];this.group.rewind(a,$e(g,p[0]),m),this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(m=>m.start<m.end&&(u===f||m.start<u))]}};async function*eb(n,e,t,r){let s=n.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},r,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function Ua(n){return JSON.stringify(n,function(e,t){let r=this[e];return typeof r=="bigint"?{$u64:String(r)}:r instanceof Uint8Array?{$bytes:Nd.encode(r)}:r instanceof Map?{$map:[...r]}:t})}function Zp(n){
return JSON.parse(n,(e,t)=>typeof t?.$u64=="string"?BigInt(t.$u64):typeof t?.$bytes=="string"?Nd.decode(t.$bytes):t?.$map?new Map(t.$map):t)}var MO=3e4,su=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,r){this.reader=e,this.signal=t,this.wake=r,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),MO));let r=t&&Ua(t);!this.isAnnounced&&(r===null||r===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[r,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var RO=800,tb=1024,Qp=n=>n.filter(({header:e})=>e.class==="Message"),nb=n=>Qp(n).filter(({entry:e})=>e);function rb(n,e){let t=Qp(e);return t.length<n.count||2*nb(e).length>=n.count?fy(n,e.filter(({header:r})=>r.
class!=="Purge").length,t.length):e.find(({position:r})=>r===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,RO-t.length),0)}var sb=n=>Qp(n).findLast(({entry:e})=>!e);function ob(n,e){
let t=e.flatMap(({entry:r})=>r?.content.kind==="Purge"?r.content.ranges:[]);return t.sort((r,s)=>Number(s.end-r.end)),t.reduce((r,s)=>s.end>=r&&s.start<r?s.start:r,n)}function ib(n,e){let t=nb(e).at(-n.
count);return t?e.slice(e.indexOf(t)):e}var io=1e4,LO=4e4,ou=class{shown;waitedMs=0;isAdmitted;isLate=!1;shortfall=null;graceMs;constructor(e,t){this.shown=e,[this.isAdmitted,this.graceMs]=[t,t?io/2:io]}get leftMs(){return(this.isLate?Math.
min((this.shortfall?.atMs??0)+this.graceMs,LO):this.graceMs)-this.waitedMs}judge(e){let r=this.shown.heads.map(s=>s.position-(e.get(s.stream)?.head??s).position).reduce((s,o)=>o>0n?s+o:s,0n);if((!this.
shortfall||r<this.shortfall.commits)&&(this.shortfall={commits:r,atMs:this.waitedMs}),!(this.leftMs>0)){if(!this.isLate&&!this.isAdmitted&&this.shortfall.atMs<io/2)throw new Fo;if(this.isLate=!0,this.
leftMs<=0)throw new Gi}}};var TO=2e3,iu=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.
wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}get isConfirmed(){
return this.isAnswered&&!this.owed?.isLate}excuse(){this.owed&&(this.owed.isAdmitted=!0)}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,
performance.now()+io*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+Yf.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),
this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(e=>"error"in e&&e.error instanceof ze)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){
this.newestReceipt=e,this.wake()}waited(e){this.owed&&(this.owed.waitedMs+=e),this.receipt&&(this.receipt.graceMs-=e)}poll(e,t,r=!1){for(let o of this.outcomes.splice(0)){if("error"in o){if(o.error instanceof
ze)throw o.error;if(!(o.error instanceof se))return null;this.isAnswered=!1;continue}if(CO(o.shown,o.before))return null;this.isAnswered=!0,this.owed??=new ou(o.shown,r&&!o.isViaHome)}this.owed&&this.
isMet(this.owed.shown,e)&&(this.owed=null),this.owed?.judge(e);let s=performance.now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=s),s>=this.due&&(s-(this.underWay[0]?.
began??s)>io&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(z))),Math.min(this.due-performance.now(),this.owed?.leftMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.
length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:r,newestReceipt:s}=this,o=r!==null&&t(r.head);return o&&r.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:TO}:null,null],o)}isMet({heads:e,tenure:t},r){let s=({stream:o,position:i})=>{let a=r.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>r.has(o)).length>=r.size}async check(e,t){let{reader:r,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},
i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=Math.max(a,performance.now()+S.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.
lapse?.isChecked?"Check":"FirstCheck",l=[...r.heads.values(),...s.ledger.receipts.all()],f=[...r.heads.values()].filter(({stream:d})=>!z(d)||t.includes(d)),h=await s.ask(Jd(f,t),(d,p,m)=>Z0(d,p,f,m),{
signal:i,kind:this.looksLive?"Early":"Upkeep",purpose:c}).then(({value:d,hangUp:p,isViaHome:m})=>{p(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=o.began);let g=d.answer.statement.value,w=d.answer.
heads.filter(({stream:x})=>!s.ledger.disputed.has(x));return{shown:{...g,heads:w},before:l,isViaHome:m}},d=>({error:d}));(!i.aborted||"error"in h&&h.error instanceof ze)&&this.outcomes.push(h);for(let{
own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.wake()}nextEarly(){return performance.now()+Math.max(io,this.parts.
user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function CO({heads:n},e){let t=new Map(n.map(r=>[r.stream,r]));return e.
some(r=>{let s=t.get(r.stream);return s!==void 0&&s.position<=r.position&&s.id!==r.id})}function ab({floor:n,first:e,joined:t,end:r},s,o,i){return s&&!s.isLeft?{kind:ni(s.commits)>0n&&s.commits<n?"Returned":"Continued",cursor:op(ip(s,n),r)}:s?{kind:"Entered",cursor:s.messages>r?Gn(t):ip(
s,n)}:o?{kind:"Entered",cursor:Gn($e(i,e))}:{kind:"First",cursor:Gn(i)}}var IO=new TextDecoder("utf-8",{ignoreBOM:!0});function au({header:n,stream:e,position:t,entry:r}){return r?.content.kind!=="Message"||r.content.content_type!=="text/plain"?null:{id:n.author,stream:e,
position:t,author:r.author,text:IO.decode(r.content.body)}}async function*cb(n,e,t){for await(let r of n){for(let s of r.kind==="Commits"?r.commits.flatMap(o=>au(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var em={least:16,most:200,together:256},_O=4096,cu=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;modes=new Map;channelsRoot;bot=null;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:r}=e;if(r.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new ru(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=cy(t.screen??50),this.isNewestFirst=t.newestFirst??!1,this.spotChecks=new iu(e,()=>this.wake()),e.spotChecks=this.spotChecks,this.offers=new su(r,this.closed.signal,
()=>this.wake()),e.renew=()=>this.round.abort(),r.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.
removeEventListener("abort",s),r.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:r,directory:s}=this.parts;this.opened?.hangUp(),this.modes=new Map(r.modes);
let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>r.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>Vs(u)&&i>_O?{...u,count:0}:u,f=await c(
u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof se)||i<S.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=f,this.parts.reached(),this.parts.erasures.review(f.value.answer),
this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of f.value.answer.streams){let{stream:h}=u.state.head;ha(this.screenOf(h))&&!this.
cursors.get(h)&&this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},r]=[e.state.head,e.member.floor],s=i=>this.parts.reader.read(t,i,this.round.signal,!0).catch(
a=>{if(!(a instanceof N)||lb(a))throw a}),o=[];for(let[i,a]=[e.page,0];;a++){let[c,l]=[rb(this.screen,i),sb(i)],f=i[0]?.position??ao(e);if(l&&c>0&&f>r&&a===1&&(o=(await s({kind:"MessagesFrom",start:l.
position,end:ao(e),count:tb}))?.page??[]),l&&(f=ob(f,[...i,...o])),c===0||f<=r)return i;let u=await s({kind:"MessagesBefore",start:r,end:f,count:c});if(u?.page.at(-1)?.index!==e.numbering.index(f)-1n)
return i;i=ib(this.screen,[...u.page,...i])}}session(e){let{streams:t}=e.value.answer,{isResumed:r}=this.cursors;if(!r){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.
cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,r));return{snapshot:e.value.answer,texts:({inAllChannels:o=!1}={})=>(this.bot=new nu(this.parts.reader,o),cb(s,this.cursors,this.
parts.keeper)),spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.parts.user.links.refillBudgets(),this.parts.user.home?.refillBudget(),this.
round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}modeOf(e){return this.modes.get(e)??this.mode}screenOf(e){return this.modeOf(e)==="Full"?it(this.screen.count):this.screen}windowOf(e){
let[t,r]=[this.cursors.get(e),this.modeOf(e)];if(!t)return this.screenOf(e);let s=Math.floor(em.together/this.cursors.count),o=Math.min(Math.max(s,em.least),em.most),i={start:this.parts.requester.losses.
indexOf(e,this.nextOf(e,t)),count:r==="Heads"?0:o};return r==="Messages"?{kind:"MessagesFrom",...i,end:mr}:{kind:"From",...i}}nextOf(e,{commits:t,messages:r}){return this.modeOf(e)==="Full"?t:r}wouldSkip(e,t){
let r=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.modeOf(e)==="Heads"||r===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(e,r))<t}async*tellLost(e,t,r,s){
let o=r!==this.breaks,i=o?this.parts.requester.fates.lost():[],a=new Set(i.map(({addressed:l})=>l.stream));o&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let c=r>0||t.current.
loss>0||this.lost.hasMetLoss;c&&o&&await this.parts.keeper.persist(),[this.breaks,this.cursors.loss]=[r,t.current.loss];for(let l of c&&s?this.lost.settle(e,t,o):[])a.delete(l.stream),yield{kind:"Lost",
...l};c&&this.cursors.confirmLosses();for(let l of a)yield{kind:"Lost",stream:l,start:0n,end:0n,isCertain:!0}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let r=typeof t==
"function"?t():t;"commits"in r&&this.cursors.noteDelivery(r.stream,r.commits),"notices"in r&&this.cursors.noteDelivery(r.stream,r.notices),yield r,this.cursors.confirm()}}async*events(e,t){let r=e;try{
for(let s=0,o=!1;!this.closed.signal.aborted;){try{r??=yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(r.value,t||r!==e);if(this.followed.size===0)return;i&&(yield*this.tail(r)),r.end()}catch(i){
if(!this.round.signal.aborted){if(lb(i))throw i;r?.end(i),yield{kind:"Reconnecting",cause:i},r||await xt($s(++s),this.round.signal).catch(()=>{})}}r?.hangUp(),[r,o]=[null,this.round.signal.aborted],this.
round.abort(),this.round=new AbortController}}finally{this.close()}}async*reopen(e){let t=()=>{},r=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,r])||(yield*this.
setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&
this.spotChecks.isConfirmed;this.isReachable!==e&&(this.isReachable=e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.
announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({answer:e,chain:t,breaks:r},s){let{cursors:o}=this;this.spotChecks.settle(),this.parts.requester.noteSize(e.streams[0]?.state.
members??0n),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,r,s),this.followed.clear();for(let{state:u}of e.streams)this.followed.set(u.head.stream,u);for(let[
u]of o.saved().cursors)this.followed.has(u)||(yield()=>this.remove(u));let a=(this.bot?await this.bot.fromJoin(e,o,this.round.signal):e.streams).map(u=>({view:u,...this.start(u)})),c=new Set([...this.
followed.keys()].filter(u=>o.progress(u)?.isLeft)),l=({view:u,cursor:h})=>{let[{stream:d},{floor:p}]=[u.state.head,u.member],m=o.progress(d)??Gn(0n);if(m.commits<p)for(let g of o.trailsOf(d,h.commits))
g.noteRise(p,m);o.progress(d)===void 0?o.move(d,h):r===this.parts.directory.breaks&&o.move(d,this.start(u).cursor)};for(let u of a.filter(({kind:h})=>h==="Returned"))yield()=>(l(u),{kind:"StreamRemove\
d",stream:u.view.state.head.stream});yield()=>(a.forEach(l),{kind:"Snapshot",snapshot:e}),yield*this.announce(),yield*this.tellChannels();let f=a.filter(({kind:u,view:h})=>this.isNewestFirst&&u!=="Fir\
st"&&this.modeOf(h.state.head.stream)!=="Heads");yield*eb(f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:u,cursor:h}of a){let[{state:d,numbering:p},{stream:m}]=[u,u.state.head],
[g,w]=[this.screens.get(m),Sy(this.modeOf(m),s)],x=this.nextOf(m,h);if(this.modeOf(m)==="Heads"&&!(g?.[0]&&g[0].position<=x))continue;let k=w==="Full"?void 0:Wy(g??[]),O=k&&(c.has(k.stream)||k.position>
u.firstJoined);for await(let A of this.backlog(u,O?[]:g??u.page,x)){let[L,q]=[A.slice(0,k?A.indexOf(k)+1:0),x];if(k&&L.length>0&&(yield()=>this.deliver("Full",L,d,q,k),[A,x]=[A.slice(L.length),p.renumbered(
k.position+1n)],A.length===0))continue;let[C,U]=[x,A.at(-1)];if(!U||this.wouldSkip(U.stream,C))return!1;yield()=>this.deliver(w,A,d,C,U),x=p.renumbered(U.position+1n)}if(x<ao(u))return!1}return a.some(
({view:u})=>this.wouldSkip(u.state.head.stream,ao(u)))?!1:(yield{kind:"CaughtUp"},this.bot&&await this.followNewChannels(this.bot),!0)}start(e){let[{cursors:t},{member:r,numbering:s},{stream:o,position:i}]=[
this,e,e.state.head],a=ha(this.screenOf(o))?this.screens.get(o)?.[0]?.position??ao(e):s.position(zs(this.screenOf(o),e.storedMember.floor,i+1n).start),c={floor:r.floor,first:e.firstJoined,joined:r.joined,
end:ao(e)};return ab(c,Oy(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,r){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.
modeOf(s.stream)!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=r),ao(e)],l=o.position((a.at(-1)?.index??s.position)+1n),f=[i(r,a[0]?.position??c),[a],i(l,c)],u=r;for(let h of f)for await(let d of h){if(d[0]?.
position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,r,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],l=w=>Ur(w,c)||w.entry&&el(w.entry)===c,f=t.filter(w=>this.
modeOf(i)==="Full"||!w.isSkippable||l(w)),u=this.cursors.get(i)??Gn(s),h=ky(u,e,s,a+1n,f,r.numbering.jumps);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages),this.parts.erasures.noteCommits(
this.breaks,f)&&this.parts.erasures.repeat()?.catch(()=>{});let d=({header:w})=>w.class==="Message"||w.class==="Purge",p=new Set(f.filter(w=>Ey(u,h,w.position,d(w)))),m=({isSkippable:w,entry:x})=>!w||
x&&el(x),g=f.filter(w=>!p.has(w)&&!d(w)&&m(w));return{kind:"Commits",stream:i,commits:[...p],notices:g,end:a+1n,state:r}}*tellChannels(){let[e,t]=[this.channelsRoot,this.followed.get(this.parts.directory.
group)?.tip.roots.channels];this.channelsRoot=t??e,e&&t&&t!==e&&(yield{kind:"Channels"})}async followNewChannels(e){let t=this.followed.get(this.parts.directory.group);t&&await e.followNew(t,this.round.
signal)&&this.round.abort()}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&ai(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:r}=this.
round,s;for(;;){this.spotChecks.setLooksLive(this.isReachable&&this.parts.requester.isRelayed),this.isSilent&&this.spotChecks.excuse();let o=this.spotChecks.poll(this.followed,r,e.isViaHome);for(yield*this.
tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((l,f)=>{this.wake=
()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await Zt(a,o,r);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:r,reader:s,user:o}=this.
parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let l=yield*this.nextFrame(e,c?S.idleStatusPeriodMs:S.statusPeriodMs);l&&await Pf(t.group,t.
chain,l);let f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new Ce(
l.value);if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&!["Idle","Overloaded"].includes(l.value.kind)&&this.spotChecks.excuse(),l.kind==="Status"&&(yield*this.
setUpstreamDown(!["Waiting","Idle","Overloaded","Congested"].includes(l.value.kind))),l.kind==="Offers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Off\
ers")continue;if(!e.isViaHome&&l.kind==="Tail"&&l.statement.value.tenure<f.current.number)return;if(l.kind==="Tail"&&a(l.statement.value.heads[0]))continue;let u=l.kind==="Tail"?l.statement.value.heads[0]:
void 0,h=u?this.modeOf(u.stream):this.mode,{statement:d,commits:p,state:m}=await Zv(f,h,this.followed,l);if(this.breaks!==t.breaks)return;let{stream:g}=m.head;r.ledger.record(f,d,p),r.ledger.hindsight.
check(f,p);let[{head:w,numbering:x},{numbering:k}]=[this.followed.get(g)??m,m];k!==x&&r.losses.followJump(g,k);let[O,A]=[k.position(w.position+1n),k.position(m.head.position)];this.followed.set(g,m),s.
hold({...m.head,tenure:d.value.tenure,statement:d},w,p);let L=p.find(({entry:C})=>C&&el(C)===o.key.public);if(this.wouldSkip(g,O))return;if(L){let C=p.slice(0,p.indexOf(L)+1);yield()=>this.deliver(h,C,
m,O,L),this.spotChecks.noteRemoval(sf(L));let U=g===t.group?[...this.followed.keys()].filter(z):[];for(let H of[g,...U])yield()=>this.remove(H)}else O<=A&&(yield()=>this.deliver(h,p,m,O,{stream:g,position:A}));
let q=this.channelsRoot;if(yield*this.tellChannels(),q!==this.channelsRoot&&[...s.follows.channels].some(C=>!this.followed.has(C)))return;this.bot&&await this.followNewChannels(this.bot)}}};function ao({
state:n,numbering:e}){return e.position(n.head.position+1n)}function lb(n){return n instanceof N?n.refusal!=="NoAccess":fd(n)||[Rn,Xt,Pt,ze].some(e=>n instanceof e)}var lu=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;constructor(e){this.state=e}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{hasCursors:t}=this;this.hasCursors=!1,await this.store?.update(r=>(r!==null&&r!==this.written&&this.state.merge(r),t&&this.state.releaseCursors(),
{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var Da={groups:64,streams:256,endpointBytes:2048,requestBytes:2**20};function tm({home:n}){if(!n)throw new RangeError("the client has no home");return n}function BO(n){let e=n.map(t=>t.slice(0,6));return n.
length>Da.streams?[]:[{tag:16,value:re(M(vn(3)),e)}]}async function fb(n,e,t,r){let[s,o]=[tm(e.user).server,[...new Set(t)].sort()],{value:i,hangUp:a}=await e.requester.ask({kind:"Check",held:ce,channels:o.
filter(z)},(u,h,d)=>({...si(u,h,d),ask:h}),{signal:F(),extensions:BO(o)});a();let{ask:c,statement:l}=i.answer;if(![n.id,...o].every(u=>l.value.heads.some(({stream:h})=>h===u)))throw new N("NoAccess");
if(c.via===null&&i.chain.current.server!==s){let{member:u}=await n.read(n.id,it(0));if(u.profile.home!==s)throw new N("WrongHome")}if(!r)return{ask:c,heads:l,streams:o,offers:null};let f=[];for await(let u of n.
offers())if(f.push(u)===S.offers)break;return{ask:c,heads:l,streams:o,offers:v.offers(f)}}async function ub(n){return(await Je(tm(n),{kind:"PushKey"},"PushKey",n.timeLimitMs)).value}async function hb(n,e,t){
let[{key:r,timeLimitMs:s},o]=[n,tm(n)],i=t.flatMap(l=>l.streams);if(t.length>Da.groups||i.length>Da.streams||!tt(e,Da.endpointBytes))throw new N("TooLarge");let a={user:r.public,home:o.server,endpoint:e,
watches:t,certificate:r.credential},c={kind:"WakeUp",value:r.signed(v.wakeUp,a)};if(re(Cc,c).length>=Da.requestBytes)throw new N("TooLarge");await Je(o,c,"Done",s)}var Yn=class n extends Gf{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,r,s={tenure:0}){super(),this.id=t,re(b,t);for(let d of r)re(Ae,d);let o=new oi(e,t,d=>tp(
this.parts,d).length>0);o.expect(0,r),o.want(s);let i=new eu(e,o,(d,p)=>a.askTime(d,p),()=>a.time.guess(),()=>Zx({user:e,directory:o})),a=new Kf(e,o,i),c=new ci,l=()=>{let d=a.record.all(),p=!o.hasChangedBranch&&
this.rival,m=Lf(p?{...p,...this.savedWrites()}:this.savedHandled(c.saved("released")));return this.parts.reader.follows.noteSaved(),{text:m,done:()=>a.record.noteStored(d)}},f=new lu({merge:d=>this.merge(
d),write:l,releaseCursors:()=>c.release()});a.receipted=d=>this.acted(d);let u=()=>{this.outbox.hasten(),this.acted()},h={user:e,directory:o,requester:a,reader:new zf(a,c),cursors:c,keeper:f,reached:u,
hastenOutbox:()=>this.outbox.hasten()};this.parts=Object.assign(h,{courier:new Ql(h),erasures:new pf(h)}),this.repeats=new Xf(h),this.outbox=new xf(h),this.writer=new Sf(h,this.outbox),o.crossed=(d,p)=>{
this.parts.reader.crossLoss(d,p),this.outbox.hasten()}}static restore(e,t){let r=Lp(t),s=new n(e,r.group,r.hints),{directory:o,reader:i,cursors:a}=s.parts;r.chain.records.length>0&&o.learn(r.chain);for(let[
c,l]of r.silences)o.silences.set(c,l);return i.restore(r),s.parts.requester.ledger.hindsight.recall(r.deposed),s.parts.requester.losses.merge(null,r.losses),a.merge(r),s.mergeFollows(r),s.parts.requester.
record.merge(r.record),s.parts.requester.erased.merge(r.erased),s.markers=r.markers,s}save(){return this.parts.cursors.confirm(),this.parts.reader.follows.noteSaved(),Lf(this.savedHandled())}keepIn(e){
this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.record.saved()),e.parts.requester.erased.merge(this.parts.requester.
erased.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){let{record:t}=this.parts.requester,r=e===this.id?t.all().map(s=>s.stream).filter(z):[];for(let s of new Set([e,...r]))rx(t,
s)}persist(){return this.parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:r,directory:s}=this.parts,o={record:{items:[],madeWay:0n},erased:[]};return{copy:()=>n.
restore(e,Lf({...this.savedHandled(),...o})),persist:()=>t.persist(),meetLoss:async({parts:c})=>{s.learn(c.directory.known),await this.snapshot(),await t.persistRecord()},fates:r.fates,losses:r.losses}}savedHandled(e=this.
parts.cursors.saved()){let{directory:t,reader:r}=this.parts;return{group:this.id,chain:t.known,hints:t.savedHints,silences:[...t.silences],...r.saved(),...e,losses:this.parts.requester.losses.saved(),
deposed:this.parts.requester.ledger.hindsight.saved(),...this.savedWrites()}}savedWrites(){let{record:e,erased:t}=this.parts.requester;return{record:e.saved(),erased:t.saved(),markers:this.markers,follows:this.
parts.reader.follows.saved()}}acted(e){for(let t of this.onActed)t(e)}takeFollowed(){this.parts.renew?.(),this.acted()}mergeFollows(e){let{reader:t,cursors:r}=this.parts;t.follows.merge(e.follows)&&this.
takeFollowed();for(let[s]of r.saved().cursors)z(s)&&!this.followed.has(s)&&r.leave(s)}merge(e){let t=Lp(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");this.parts.requester.
record.merge(t.record),this.parts.requester.erased.merge(t.erased),this.outbox.start(),this.markers=lr(this.markers,t.markers),this.mergeBranch(t),this.mergeFollows(t)}mergeBranch(e){this.rival=null;try{
e.chain.records.length>0&&this.parts.directory.learn(e.chain)}catch(a){if(a instanceof Ir&&(this.rival=e),a instanceof Ir||a instanceof or)return;throw a}let[{chain:t},{losses:r}]=[this,this.parts.requester],
s=t?.tenures.findLast(({record:a})=>t.hashes.indexOf(a)<e.chain.records.length);this.parts.cursors.merge(e,r.merge(t,e.losses));let{heads:o,receipts:i}=ro(e);t&&s&&!t.continues(s.record)?r.setAside(t,
o,i,e.losses):this.parts.reader.merge(e)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.
parts.directory.evidence??e?.evidence??t}async locate(e){return(e&&await this.reachTenureOf(e,r=>r.locate()))??this.parts.directory.locate()}async join(e,t={}){let{user:r}=this.parts,s=dp(e,r.key.public);
this.parts.directory.invite=e.invites[0]?new et(e.invites[0][1]):null,await this.reachTenureOf(e,i=>i.parts.reader.probe(t.signal??F()),!0),await this.writer.endLateLeaves(e);let o=s.map(([i,{invite:a,
proof:c,pass:l}])=>{let f=i===this.id?{name:r.name,home:r.home?.server??null}:{name:"",home:null};return this.parts.requester.signEntry(i,{kind:"Join",invite:a,proof:c,profile:f},0,void 0,{pass:l})});
return this.follow(t,o)}async preview(e,t){let r=dp(e,this.parts.user.key.public).find(([i])=>i===this.id)?.[1];if(!r)throw new N("InviteInvalid");let{value:s,hangUp:o}=await this.parts.requester.ask(
{kind:"Preview",value:r},ay,{signal:t});return o(),s.answer}resume(e={}){return this.follow(e,[])}get followed(){return this.parts.reader.follows.channels}followChannel(e,t){let[{follows:r,modes:s},o]=[
this.parts.reader,this.followed];if(re(b,e),!z(e))throw new N("Misplaced");if(t!==void 0&&re(Rc,t),!o.has(e)&&o.size>=S.channels)throw new N("TooLarge");let i=o.has(e)&&s.get(e)===t;r.choose(e,!0),t?s.
set(e,t):s.delete(e),i||this.takeFollowed()}unfollowChannel(e){let[{follows:t,modes:r},s]=[this.parts.reader,this.followed.has(e)];re(b,e),z(e)&&t.choose(e,!1),s&&(r.delete(e),this.parts.cursors.leave(
e),this.takeFollowed())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([r,{messages:s}])=>({stream:Wo(r),next:s,time:0}));this.markers=lr(this.markers,t)}clearCursors(){this.parts.
cursors.clear()}firstUnread(e){return wf(this.markers,e,this.parts.requester.losses.numbering(e))}async snapshot(){let e=await this.parts.reader.probe(F());return await this.parts.erasures.review(e),e}read(e,t){
return this.parts.reader.read(e,t,F())}async*pages(e,t=0n,r=2n**53n){yield*this.parts.reader.pages(e,t,r,F())}async*messages(e,t=0n,r=2n**53n){for await(let s of this.parts.reader.pages(e,t,r,F(),{ofMessages:!0})){
let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let r of t)re(_,r);return this.parts.reader.members(z(e)?this.id:e,t,F())}async*list(e,t){for await(let{rows:r,numbering:s}of this.
parts.reader.list(e,t,F()))for(let[o,i]of r)yield[o,oy[t](i,s)]}async own(e,t){let{value:r,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},iy,{signal:F()});return s(),r.answer.own}offers(){
return this.parts.reader.offers(F())}watch(e=[this.id],{offers:t=!0}={}){return fb(this,this.parts,e,t)}lost(){return this.parts.requester.fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){
this.repeats.dismiss(e)}announceKeys(e=!0){return gx(this.parts,this,e)}async laterKey(e){return(await this.parts.requester.presentKey({signal:F(),limitMs:e})).later}sendText(e,t){return this.write(e,
{kind:"Message",content_type:"text/plain",body:Zn(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,r=!1){
if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new n(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.
take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),ua(this.parts,a.parts.directory.known,r)}return o.expect(0,e.hints),i}async follow(e,t){let[r,{keeper:s}]=[new cu(this.parts,e),this.parts],
[{renew:o},i]=[this.parts,{isRenewal:!1}];this.parts.renew=()=>{i.isRenewal=!0};let a=async c=>{let l=await r.open(c);return Qy(this.parts.requester.record,l.value.chain,c,l.value.answer),l};try{let c=t,
l=await a(c);for(let d=0;d<Ea;d++){let{refusals:p,statement:m}=l.value.answer,g=c.map((w,x)=>{let k=di(p[x]??null)?w.entry.annex.turn:kc(Bt(m)[x]),{content:O,annex:A,deadline:L}=w.entry,q=p[x]==="Wron\
gTurn"&&k===A.turn?L:0,C=p[x]==="DeadlinePassed"&&(A.pass??1/0)<=L,U={after:q,pass:A.pass,isOver:C};return k===null?w:this.parts.requester.signEntry(w.stream,O,k,void 0,U)});if(g.every((w,x)=>w===c[x]))
break;c=g,l=await a(c)}let{streams:f,refusals:u}=l.value.answer;if(f.length===0&&(c[0]||!r.lost.hasUntold(l.value.chain)))throw c[0]&&u[0]?Ln(c[0],u[0]):new N("NoAccess");await mx(this.parts,l.value.answer);
let h=r.session(l);return Object.assign(this.parts,{renew:o}),i.isRenewal&&o?.(),s.store&&!this.parts.cursors.saved("released").isResumed&&await s.persist().catch(()=>{}),h}catch(c){throw r.close(),c}}};async function db(n,e){let t=new Yn(n,e.group,e.hints,e),r=()=>{let l=new oi(n,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[r(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??js(p);return{server:h,addresses:d,isHome:l===n.home,elapsedMs:performance.now()-u,tenure:m}},o=r().searchLinks().
filter(({addresses:l})=>`${l}`!=`${n.home?.addresses}`),i=await Promise.all([...n.home?[n.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):js(a);return{sources:i,chain:t.chain,authority:c}}var PO=[6e5,66e4],NO=2e3,ys=class{cause;until;checkedFrom;crowd;constructor(e,t){this.cause=t,this.until=e.after(t==="Lie"?PO:ei),this.checkedFrom=this.isForOutage?e.after(e.rest):this.until,this.crowd=
t==="Gone"||t==="Full"?e:null}afterAnswer(e){return e==="Home"?this.cause==="Outrun"||this.cause==="Held"?null:this:(this.crowd=null,this)}get isForOutage(){return this.cause==="Gone"||this.cause==="O\
utrun"}get isUntried(){return this.crowd!==null}turnOf(e){return this.crowd?this.crowd.now+oa(e==="Reopen"?as.tail:as.request,this.crowd.random):0}},fu=class{since=0;lastAway=-1/0;noteAway(e){[this.since,
this.lastAway]=[this.began(e),e]}rest(e){let t=Math.min(Math.max(Math.floor((e-this.began(e))/2),NO),ei[0]);return[t,2*t]}goOn(e){this.lastAway=e}began(e){return e<this.lastAway+ei[1]?this.since:e}};var HO=4,UO=500,uu=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;sentOnAt=1/0;sentOnFor="Gone";leaveFor="Held";isHomeUnwell=!1;silentAt=1/0;isInLine=!1;isLost=!1;barred=new Set;hope=0;refusals=0;excusedUntil=0;began;earned=0;grace=0;constructor(e,t,r,s,o){
this.kind=t,this.limit=r,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get halfTime(){return this.began+Math.floor(Math.min(
this.limit,sa)/2)}get canWait(){return this.kind==="Reopen"||this.kind==="Upkeep"&&this.way==="Direct"}get pauseMax(){return Math.min(cs,Math.floor(this.limit/2))}turn(e,t,r=e.now){[this.way,this.state,
this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",r,r,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),sa)*i/100);this.grace=t==="Home"?Math.min(s(20),Ol):0;let o=this.kind==="\
Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(El):1/0,[this.leaveAt,this.isHomeUnwell,this.isInLine,this.leaveFor]=[1/0,!1,!1,"Held"]}giveGrace(e){
let t=Math.max(this.deadline-e.now-qn(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let r=this.limit<1/0?Math.min(Math.floor(t/HO),
this.limit-this.earned):0;this.leaveAt+=r,this.earned+r>=UO&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=r),[this.earned,this.silentAt,this.sentOnAt]=[this.earned+r,1/0,1/0],this.isLost&&=this.way==="Home"}excuse(e){[this.excusedUntil,this.heldAt,this.leaveAt]=[e,Math.max(this.heldAt,e),
Math.max(this.leaveAt,e)]}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?as.request:0]))}isDoubted(e){return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isFailing(e){
return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var DO=50,FO=6e4,jO=4,hu=class{spread=0;due=null;count(e){this.spread=Math.min(Math.floor(e/DO),FO)}get extraSpread(){return Math.max(this.spread-as.tail,0)}draw(e){this.due??={call:e.after([0,this.spread]),
search:this.nextSearch(e)}}clear(){this.due=null}called(e){this.due&&(this.due.call=e.after([0,this.spread]))}searched(e){this.due&&(this.due.search=this.nextSearch(e))}isFar(e,{kind:t}){return(t==="R\
eopen"||t==="Upkeep")&&(this.due?.call??0)>e.now+as.tail}toCall(e){return this.due&&e.canWait?this.due.call:0}toSearch(e){return this.due?e.canWait?this.due.search:e.kind==="Upkeep"&&e.silentAt===1/0&&
this.extraSpread>0?this.due.search+jO*this.spread:0:0}nextSearch(e){return e.after([this.spread,2*this.spread])}};var Fa={brief:1e3,free:3,most:1e4};function pb(n){return[500<<Math.min(n,5),1e3<<Math.min(n,5)]}var du=class{requests=new Map;isLocated=!1;detour=null;turn=new hu;wasDirect=!1;failures=0;streak={count:0,
began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;crowded={count:0,due:0};hasSearched=!1;excusedSince=null;isConnected=!1;hasOutrunHome=!1;get all(){
return[...this.requests.values()]}answered(e,t,r){[t.way,t.state,t.at,t.isLost]=[r,"Open",e.now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],r==="Home"&&([this.probes,this.vouched.
count]=[{failed:0,silentDue:0,heldDue:0},0]),[this.hasSearched,this.excusedSince]=[!1,null],this.turn.clear(),this.wasDirect=r==="Direct",r==="Direct"&&(this.crowded={count:0,due:0}),this.hasOutrunHome&&=
r!=="Home",this.all.some(({isLost:s})=>s)||this.restartSearch(e)}overloaded(e,t){t.isInLine=t.way==="Direct",this.excusedSince??=e.now,(t.way==="Home"||this.hasSearched)&&e.now<this.excusedSince+sa&&t.
excuse(e.now+Wd)}fail(e,t,r,s){let{way:o,state:i,at:a,pauseMax:c}=r,l=e.now;if(typeof s=="object"){let u=o==="Home"&&e.now<r.excusedUntil;l=e.afterBackoff(++r.refusals,c)+Math.min(s.Busy,(u?2:1)*cs),u&&
(r.excuse(l+qn(0)),r.excusedUntil=0)}else if(s==="Crowded"&&o==="Direct"){this.turn.draw(e),this.wantsCheck=!0;let u=4e3<<Math.min(this.crowded.count,3);e.now>=this.crowded.due&&(this.crowded={count:this.
crowded.count+1,due:e.after([u,2*u])})}else s==="Declined"||s==="Lied"?r.barred.add(o):s==="Disowned"?r.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,c);[r.state,r.at,r.silentAt,r.
isInLine]=["Due",l,1/0,!1],o==="Direct"&&this.turn.called(e),typeof s=="object"||s==="Unavailable"||s==="Crowded"?r.hope=l:o==="Direct"&&(r.isLost=!0),o==="Home"&&s==="Unavailable"&&(r.heldAt<1/0&&(r.
heldAt=Math.min(r.heldAt,e.after(El))),r.isHomeUnwell=!0,r.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(this.probes.heldDue,this.probes.silentDue)),this.probes.failed>
0&&(this.probes.heldDue=Math.min(this.probes.heldDue,e.after(pb(this.probes.failed)))));let f=s==="Behind"||s==="Declined"?"Fault":null;if(s==="CutOff"&&(f="Gone"),s==="Congested"&&(f="Full"),s==="Lie\
d"&&(f="Lie"),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.streak,d=u>0&&e.now<a+Fa.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Fa.free&&e.now>h+Fa.most&&(f??=
"Fault")}o!=="Home"||!f||(this.detour=new ys(e,f),f!=="Gone"&&f!=="Full"&&this.turn.clear())}leave(e){this.detour=e,this.turn.clear()}relocate(e,t){for(let r of this.all)r.state!=="Open"&&(r.barred.delete(
"Direct"),r.way==="Direct"?r.turn(e,"Direct"):r.isLost&&r.silentAt===1/0&&([r.state,r.at]=["Due",e.now]),r.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.failed>0,this.probes.failed=Math.
min(this.probes.failed,1),this.errand==="Search"&&(this.probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],[this.hasSearched,this.crowded]=[this.errand==="Search",{count:0,due:0}],
this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+Ol];for(let t of this.
all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.turn.called(e),this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after($d)};for(let r of this.
all)r.isDoubted(e)&&(r.isLost=!0)}searched(e,t,r){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=r?0:s.source+1,!r)return;this.hasSearched=!0,this.turn.searched(e);let o=pb(s.rounds++);
s.due=this.isLocated?e.after(o):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(s=>s.way===
"Home"&&e.hasCome(this.turn.toCall(s))),r=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:r("silentAt"),isHeld:r("heldAt")}}send(e,t,r){let[s]=this.all.filter(c=>c.sentOnAt<1/0).sort((c,l)=>c.
sentOnAt-l.sentOnAt);s&&e.hasCome(s.sentOnAt)&&!this.detour&&this.leave(new ys(e,s.sentOnFor));let[o]=this.all.filter(c=>c.leaveAt<1/0).sort((c,l)=>c.leaveAt-l.leaveAt);o&&e.hasCome(o.leaveAt)&&!this.
detour&&this.leave(new ys(e,o.leaveFor));let i=this.detour??r,a=t&&!i?"Home":"Direct";this.isStuck=!1;for(let[c,l]of this.requests){let f=this.detour?!r&&this.detour.cause==="Held":r?.isUntried,u=l.way===
a||l.way==="Home"&&f;if(e.hasCome(l.deadline)?this.end(e,c,"Fail"):l.state==="Open"&&!u&&this.end(e,c,"Reopen"),l.state==="Open"||!this.requests.has(c))continue;l.kind==="Direct"&&this.isLocated&&l.isFailing(
e)&&(l.kind="Plain");let h=l.kind==="Direct"||l.barred.has("Home")?"Direct":a;h==="Direct"&&l.way==="Home"&&l.state==="Sent"&&this.turn.isFar(e,l)&&e.decide({type:"Recall",request:c}),h!==l.way&&l.turn(
e,h);let d=h==="Direct"?this.turn.toCall(l):0;if(l.state==="Due"){let m=h==="Direct"&&e.now<this.crowded.due,g=m?Math.max(l.at,this.crowded.due):l.at;m&&this.hasSearched&&l.excuse(g+Wd);let w=Math.max(
i?.turnOf(l.kind)??0,d),x=h==="Direct"&&(!this.isLocated||l.barred.has(h)),k=e.hasCome(w);l.hope=Math.max(l.hope,w),l.isLost||=x&&k,!x&&k&&e.hasCome(g)&&(l.state="Sent",this.isConnected||=h==="Direct",
e.decide({type:"Send",request:c,way:h}))}let p=d>0||h==="Direct"&&this.crowded.count>0;(l.isFailing(e)||l.isInLine||p)&&(this.isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:r}=this.doubts(e),{probes:s,
search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||r&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let c=this.all.filter(l=>l.isLost||l.state!=="Open"&&l.isFailing(e)).filter(
l=>e.hasCome(this.turn.toSearch(l))).length>0;if(this.errand&&!(this.errand==="Search"?c:t||r)&&this.cancel(e),c||(o.source=0),!this.errand&&c&&e.hasCome(o.due)){o.source===0&&([o.hasHope,this.wantsCheck]=
[!1,!0]),this.errand="Search";let f=o.source===0&&!this.isLocated?this.all.reduce((h,d)=>Math.min(h,d.halfTime),1/0):0,u=qn(o.rounds);e.decide({type:"Search",source:o.source,limit:u,line_limit:Math.max(
u,f-e.now)})}else i&&this.isLocated&&(r&&(s.heldDue=e.after($d)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",limit:qn(s.failed)}))}giveUp(e,t,r){if(!(this.errand||this.search.hasHope))
for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.requests)o!=="Direct"||!i||a==="Sent"||r&&!c.has("Home")||(c.has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||
this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,r){this.requests.delete(t),e.decide({type:r,request:t})}cancel(e){this.
errand=null,e.decide({type:"Cancel"})}};var KO=1e3,qO=[1e3,4e3],pu=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,stuck:0,gone:0,regular:0};trouble=new fu;constructor(e,t){this.hasHome=e,this.outageLimit=
t}handle(e,t,r,s){let o=!this.isAnyAway;o||this.trouble.goOn(e);let i=new Sl(e,t,this.trouble.rest(e),r);(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(r)&&(this.routes=new Map([...this.routes.
set(r,new du)].sort(([c],[l])=>c-l)));let a=this.routes.get(r);return a&&this.take(i,a,s),o&&this.putOffCheck(i),i.wake=1/0,this.settle(i),this.isAnyAway&&this.trouble.noteAway(e),i}deadlineOf(e,t){return this.
routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}get isAnyAway(){return[...this.routes.
values()].some(e=>this.isAway(e))}get isAnyStuck(){return[...this.routes.values()].some(e=>e.isStuck)}begin(e,t,r){let s=r.kind==="Early"?"Upkeep":r.kind,o=u=>u&&s!=="Reopen"&&e.now>=u.until;o(this.away)&&
[...this.routes.values()].every(u=>u.requests.size===0)&&(this.away=null),o(t.detour)&&t.requests.size===0&&(t.detour=null);let i=t.streak.count-Fa.free,a=s==="Reopen"&&i>0?e.afterBackoff(i):e.now;this.
hasHome&&!t.wasDirect&&!t.detour&&(s==="Reopen"||s==="Upkeep")&&t.turn.draw(e);let l=this.hasHome&&!this.isAway(t)&&s!=="Direct"?"Home":"Direct",f=new uu(e,s,r.limit??1/0,l,a);r.kind==="Early"&&l==="H\
ome"&&t.turn.isFar(e,f)&&(f.heldAt=1/0),t.requests.set(r.request,f),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:r,way:s,news:o}){let i=t.requests.get(r);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[t.detour?.afterAnswer(s)??null,this.away?.afterAnswer(s)??null];else{if(i?.way!==s||i.state==="Due")return;if(o==="Silent")i.fallSilent(e),s==="Home"&&t.turn.isFar(e,i)&&this.leave(e,"Gone");else if(o===
"SentOn"||o==="Congested"){if(i.sentOnAt<1/0)return;i.sentOnAt=e.after([0,t.turn.extraSpread]),i.sentOnFor=o==="SentOn"?"Gone":"Full"}else o==="Overloaded"?(s==="Direct"&&this.hasHome&&i.kind==="Direc\
t"&&(i.kind="Plain"),t.overloaded(e,i)):o==="Down"?i.leaveFor="Outrun":"Heard"in o?(i.hear(e.now,o.Heard),i.state==="Open"&&s==="Home"&&this.away?.isUntried&&(this.away=null)):(t.fail(e,r,i,o.Failed),
s==="Home"&&(o.Failed==="Unreachable"||o.Failed==="Crowded")&&this.leave(e,"Gone"))}}take(e,t,r){r.type==="Begin"?this.begin(e,t,r):r.type==="Call"?this.called(e,t,r):r.type==="End"?t.requests.delete(
r.request):r.type==="Moved"?t.relocate(e,r.is_located):r.type==="Counted"?t.turn.count(r.members):r.type==="Hinted"?t.restartSearch(e):r.type==="Mended"?t.detour=null:r.type==="Checked"&&this.checking===
e.group?this.checked(e,t,r.outcome):r.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):r.type==="Probed"&&t.errand===
"Probe"?(t.errand=null,r.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.leave(e,"Outrun"):t.probeAnswered(e)):r.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,r.outcome,
r.is_last)):r.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,r){this.checking=null,
this.putOffCheck(e),t.homeMayHelp=r==="Waiting"||r==="Silent";let s=(o,i)=>o&&!i&&e.now<o.checkedFrom?o:null;r==="Answered"?([this.away,t.detour]=[s(this.away,this.isAnyStuck),s(t.detour,t.isStuck)],this.
checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.checkedFrom??1/0)):r==="Waiting"?(this.away=this.isAnyStuck?null:this.away,t.isStuck&&t.detour?.cause!=="Lie"&&(t.detour=null)):this.
away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){let[t,r,s]=[e.after(qO),e.after(e.rest),e.after(ei)];this.checkDue={wanted:e.now+KO,stuck:t,gone:r,regular:s}}leave(e,t){this.away=new ys(e,t),
e.decide({type:"Close",way:"Home"})}settle(e){for(let[t,r]of this.routes){e.group=t,r.send(e,this.hasHome,this.away),r.runErrands(e);let s=this.isAway(r);r.wantsCheck&&=s,r.giveUp(e,this.outageLimit,r.
wantsCheck||this.checking===t||s&&r.homeMayHelp),this.hasHome&&!s&&r.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,h])=>this.isAway(h)&&(h.wantsCheck||h.requests.
size>0)).sort(([,h],[,d])=>Number(d.wantsCheck)-Number(h.wantsCheck)||h.checkedAt-d.checkedAt);if(!t)return;let[r,s]=t,{wanted:o,stuck:i,gone:a,regular:c}=this.checkDue,l=[...this.routes.values()].some(
h=>h.isStuck&&(this.away||h.detour?.cause==="Held"||h.detour?.cause==="Outrun")),f=this.away||[...this.routes.values()].some(h=>h.detour?.isForOutage),u=Math.min(c,f?a:1/0,l?i:1/0);e.hasCome(s.wantsCheck?
o:u)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,r,r],e.decide({type:"Check",limit:qn(s.search.rounds)}))}};var mu=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new pu(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let r=this.events[0];r;this.events.shift(),r=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...r);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Vd))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function mb({key:n},e,t){re(Ls,t);let r=ld(Ft(16),t);return n.first.signed(v.charter,{version:Kd,owner:n.public,server:e,salt:r})}async function gb({links:n,timeLimitMs:e},t,r){let s=n.to(t.server,[t]),
{value:o}=await Je(s,{kind:"Found",value:r},"Chain",e),[i]=o.records;return y(i?.kind==="Genesis","Shape"),y(v.charter(i.charter.value)===v.charter(r.value),"OtherRequest"),{id:v.record(i),part:o}}var $O=6e4,WO=1e3,gu=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};loss=0;offers=0;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),
this.followAlike(),e&&this.streams.has(e)?this.recount([e]):e&&this.markOwn(e)};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}markOwn(e){let r=[...this.group.
aside().fates.messagesIn(e,0n,mr)].map(({position:s,time:o})=>({stream:fi(e),next:s+1n,time:o}));r.every(({next:s})=>s<=li(this.group.markers,fi(e)))||(this.group.markers=lr(this.group.markers,r),this.
board.marked())}followAlike(){for(let e of this.copy.followed)this.group.followed.has(e)||this.copy.unfollowChannel(e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){
let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||![...this.streams.keys()].some(z)||(this.channels={root:e,rows:await Vi(this.copy)},await this.recount())}async run(){
let{board:e,copy:t,group:r}=this;r.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,
this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any(
[e.signal]);await(a===!1?Zt(o,$O,c).catch(()=>{}):Ml(s,c))}r.onActed.delete(this.acted)}async follow(e){let t=await this.copy.resume({mode:"Heads",screen:0,signal:e}).catch(r=>{if(!(r instanceof N&&r.
refusal==="NoAccess"))throw r});t||await this.passLossOn(!1);for await(let r of t??[]){if(r.kind==="Reconnecting"&&(this.problem=r.cause),r.kind==="StreamRemoved"&&this.drop([r.stream]),r.kind==="Snap\
shot"){await this.passLossOn(r.snapshot.streams.length>0);let o=new Map(r.snapshot.streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.
streams.set(i,{base:void 0,elsewhere:{own:[],end:0n},...this.streams.get(i),...a.numbering.base!==this.streams.get(i)?.view.numbering.base&&{dated:void 0},view:a,state:a.state});this.problem=null,this.
offers>0&&await this.countOffers(),await this.nameChannels(),await this.recount()}r.kind==="Offers"&&(await this.countOffers(),await this.recount([this.group.id]));let s=r.kind==="Commits"&&this.streams.
get(r.stream);s&&(s.state=r.state,await this.nameChannels(),await this.recount([r.stream]))}return t!==void 0}async countOffers(){let e=0;for await(let t of this.streams.has(this.group.id)?this.copy.offers():
[])e++;this.offers=e}async passLossOn(e){let[{group:t},r]=[this,this.copy.chain?.current.loss??0];r!==this.loss&&(this.loss=r,await t.aside().meetLoss(this.copy).catch(()=>{}),e||this.board.tell({group:t.
id,stream:t.id,name:"",count:null,offers:0,loss:r}))}recount(e=[...this.streams.keys()]){let{round:t}=this,r=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(r).catch(
s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:r},s]=[this,this.streams.get(e)];if(!s||r.signal.aborted)return;let[{storedMember:o},{tip:i,settings:a,numbering:c}]=[s.view,s.state],l=z(
e)?Xe(o.floor-1n,0n):o.joined,f=bp(e,c),u=r.held().filter(C=>f.includes(C.stream)&&C.next>li(t.markers,C.stream));u.length>0&&(t.markers=lr(t.markers,u));let[h,d]=[await this.firstUnread(s),li(t.markers,
fi(e))],{start:p,end:m}=ax(c,h,l,i.tree.size),g=Ws(i.messages),x=(p>=m?g:s.base?.[0]===p?s.base[1]:null)??await this.messagesBefore(e,p)??g;s.base=p<=m?[p,x]:void 0,await this.findOwn(s,p,$e(d,m));let k=[
...t.aside().fates.messagesIn(e,p,m),...s.elsewhere.own],O=lx(g-x,[...new Set(k.map(C=>C.position))],{start:p,end:m},c),A=k.filter(C=>c.has(C.position)).sort((C,U)=>Number(C.position-U.position)).at(-1);
if(A&&(O===0||A.position>=d)){let{position:C,time:U}=A,H=O===0?gf(e,c,C,U):[{stream:fi(e),next:C+1n,time:U}];t.markers=lr(t.markers,H),r.marked()}let{name:L}=this.channels.rows.get(e)??a,q=e===t.id?this.
offers:0;this.streams.has(e)&&r.tell({group:t.id,stream:e,name:L,count:O,offers:q,loss:this.loss})}async firstUnread(e){let[{markers:t,id:r},{head:s,numbering:o}]=[this.group,e.state],[i,a]=[bp(s.stream,
o),wf(t,s.stream,o)],c=t.find(h=>h.next===a&&i.includes(h.stream))?.time??0,l=Jn(s.stream)==="Full"?this.streams.get(r)?.view.member.joined_at??0:0,f=async h=>(e.dated?.[0]!==h&&(e.dated=[h,await tu(e.
view,h,d=>this.copy.read(s.stream,d))]),e.dated[1]);if(c<l)return Xe(a,await f(l));let u=ix({next:a,time:c},o);return u===null?a:$e(a,await f(u))}async findOwn(e,t,r){let[s,o]=[Xe(t,e.elsewhere.end),e.
elsewhere.own.filter(i=>i.position>=t)];if(s<r){let i={kind:"MessagesBefore",start:s,end:r,count:WO};for(let{position:a,header:c,entry:l}of(await this.copy.read(e.state.head.stream,i)).page)l?.author===
this.board.user&&c.class==="Message"&&o.push({position:a,time:c.time})}e.elsewhere={own:o,end:Xe(e.elsewhere.end,r)}}async messagesBefore(e,t){let r=(await this.copy.read(e,{kind:"From",start:t,count:1})).
page[0]?.header;return r&&cx(r)}drop(e){for(let t of e){let r=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.delete(t),r!==void 0&&this.
board.tell({group:this.group.id,stream:t,name:r,count:null,offers:0,loss:this.loss})}}};var GO=15e3,VO=4,wu=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let r=()=>this.marks.made++,s={signal:this.closed.signal,user:e.key.public,held:()=>this.held.markers,marked:r,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,
new gu(o,s)])),this.keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?
yield e:await new Promise(t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let r=this.counters.get(e);if(!r)throw new RangeError("that group is not in this inbox");let s=r.group.aside().losses.numbering(
t.stream),o=gf(t.stream,s,t.position,t.header.time);r.group.markers=lr(r.group.markers,o),this.marks.made++,r.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:r}=this.marks;
for(let s of t>r?this.groups:[])await s.aside().persist();for(let s=1;!await this.exchange();s++)if(s===VO)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.
get(e)?.problem??null}close(){this.closed.abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await xt(GO,e).catch(()=>{}))(this.
marks.made>this.marks.synced||[...this.counts.values()].some(({count:r})=>r))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:r}=this.user,[s,o]=[e.vault([]),this.groups.
flatMap(({markers:h})=>h)];if(!t||!s)return!0;let[{version:i,tag:a},c]=[this.held,Ed(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(v.deposit,
{home:t.server,vault:{...s,notes:[],markers:l},untold:[]}),{value:u}=await Je(t,{kind:"Deposit",value:f},"Markers",r);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Te(j,u.bytes.
slice(-8));this.held={version:u.version,tag:h,markers:e.openMarkers(u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!Ed(this.held.markers,o)}tell(e){let t=this.counts.
get(e.stream);["count","name","offers","loss"].every(r=>t?.[r]===e[r])||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var zO=64,XO=1024,YO=1577836800;function nm(){return Math.min(Math.max(Math.floor(Date.now()/1e3)-YO,0),2**31)}async function wb({timeLimitMs:n},e,t){let r=Math.max(t,nm())+XO,s={highest:t,answering:[],
silent:new Map};return await ja(e,async o=>{try{let i=await o.laterKey(n)??0;i<=r&&(s.highest=Math.max(s.highest,i)),s.answering.push(o)}catch(i){i instanceof yt?s.answering.push(o):i instanceof Pt&&i.
block.what==="DeletedGroup"||s.silent.set(o.id,i)}}),s}async function ja(n,e){let[t,r]=[new Array(n.length),n.entries()],s=async()=>{for(let[o,i]of r)t[o]=await e(i)};return await Promise.all(Array.from(
{length:zO},s)),t}function $a(n,e){return n instanceof Se&&n.failure===e}function Wa({key:n},e,t){let[r,s]=[(e.residence?.serial??0n)+1n,BigInt(Date.now())];return n.residence(r>s?r:s,t)}async function Ka(n,e,t){await qa(
n,e,t).catch(r=>{if(!(ot(r,"Full")||r instanceof Pt||$a(r,"PartialList")))throw r})}async function yu(n,e){let[{home:t,key:r},s]=[n,[...n.formerHomes.map(xu),...e]];t&&await qa(n,t,{notes:s}).catch(async o=>{
if(!$a(o,"Outdated")||!r.phrase)throw o;let i=await Xn(n,r.phrase);if(i.moveFrom(t.server)?.home!==null)throw o;await qa(n,t,{notes:s,residence:Wa(n,i,Pn(n))})})}async function qa(n,e,t){let{notes:r=[],
residence:s=null,gap:o,untold:i=[]}=t,a=n.mayLackGroups&&!s?"Unfollowed":n.isFirstHome?null:"Unknown";if(!await xb(n,e,{notes:r,gap:o??(a&&{kind:a})},l=>({kind:"Deposit",value:n.key.signed(v.deposit,{
home:e.server,vault:{...l,residence:s},untold:i})})))throw new Se("PartialList")}async function yb(n,e,t,r,s){await xb(n,t,s,(o,i)=>{let[a,c]=[v.vaultList(r),{...o,joined:i?r.joined:[]}];return{kind:"\
Relist",value:e.recovery().signed(v.relisting,{home:t.server,over:a,vault:c})}})}async function xb(n,e,t,r){let s=n.key.vault(t.notes??[]);if(!s)return!0;let o=s.notes.length<=S.vaultNotes,i=o||t.gap?.
kind==="Unfollowed"?t.gap??null:{kind:"Unlisted"},a={...s,notes:s.notes.slice(0,S.vaultNotes),gap:i};return await Je(e,r(a,o),"Done",n.timeLimitMs).catch(c=>{throw ot(c,"NotAllowed")?new Se("Outdated"):
c}),o}async function vb(n){let[{key:e,home:t},r]=[n,new Map];if(!e.phrase)throw new Se("NeedsPhrase");let s=await Xn(n,e.phrase);if((s.latest?.keys.number??0)>e.keys.number)throw new Se("Outdated");let o=Wa(
n,s,Pn(n)),i=async({notes:l,gap:f},u)=>{let h=rm(l.filter(({kind:d})=>d==="Group"));t&&await Ka(n,t,{notes:h,residence:o,untold:u,gap:n.mayLackGroups?{kind:"Unfollowed"}:f})},a=async({link:l,held:f,error:u})=>{
try{if(!f&&!$a(u,"NoAccount"))throw u;await Ka(n,l,{residence:o})}catch(h){ot(h,"NotRegistered")||r.set(l.server,h)}};await i(s,[]),await Promise.all(s.homes.slice(t?1:0).map(a));let c=s.homes.filter(
({link:l})=>r.has(l.server)).map(({hint:l})=>l);return await i(r.size===0?await Xn(n,e.phrase):s,c),r}async function bb(n,e){let{key:t,home:r,timeLimitMs:s}=n;if(!r)throw new RangeError("the client ha\
s no home");let o=t.phrase&&await Xn(n,t.phrase),i=o?.at(r.server);o&&i?.held&&!Ra(i)&&await Ka(n,r,{residence:Wa(n,o,null)});for(let a of t.phrase?[t.phrase.recovery(),t.first]:[t.first]){let c=l=>a.
signed(v.unregistration,{user:t.public,home:r.server,handle:e,place:l});try{return await yf(r,l=>({kind:"Unregister",value:c(l)}),s)}catch(l){if(!ot(l,"NotAllowed"))throw l}}throw new Se(t.phrase?"Out\
dated":"NeedsPhrase")}function kb(n){return re(Ae,n).length<=S.noteBytes/2}function xu(n){return n.addresses.length<=1||kb(n)?{kind:"Home",value:n}:xu({...n,addresses:n.addresses.slice(0,-1)})}function Ga({
id:n,card:e}){let t=(e?[e.value.hint]:[]).filter(kb);return{kind:"Group",id:n,hints:t}}function pi(n,e,t){let r=new Map;for(let s of t)s.kind==="Group"&&r.set(s.id,[...s.hints,...r.get(s.id)??[]]);for(let{
id:s}of e)r.delete(s);return[...e.map(s=>Yn.restore(n,s.save())),...[...r].map(([s,o])=>new Yn(n,s,o))]}function rm(n){let e=new Map;for(let t of n)t.kind==="Group"&&(t.hints.length>0||!e.has(t.id))&&
e.set(t.id,t);return[...n.filter(({kind:t})=>t==="Handle").slice(0,1),...e.values()]}async function Sb(n){let{key:e,home:t}=n;if(!e.phrase)throw new Se("NeedsPhrase");let r=await Xn(n,e.phrase);if(!t||!$a(r.at(t.server)?.error,"NoAccount"))return r;let{phrase:s}=e;return qa(n,t,{}).then(
()=>Xn(n,s),()=>r)}function sm(n,e){let t=e.moveFrom(n.home?.server)?.home??null;if(t&&!e.at(t.server)?.link.addresses.length)throw new Se("Moved");return t}async function Eb(n,e,t,r){let s=pi(n,t,e.notes),
o=Math.max(e.latest?.keys.number??0,n.key.keys.number),{highest:i,answering:a,silent:c}=await wb(n,s,o),l=n.key.replacement(Math.max(i,e.gap?nm():0)),f=n.home?l.atHome(Pn(n)):l,{isTaken:u,refusals:h,unreached:d}=await JO(
{...n,key:f},e,a),p=[...h,...e.homes.flatMap(({error:w})=>w??[]),...c.values()];if(!u)throw p[0]??new Se("NobodyToTell");let m=!r&&e.moveFrom(n.home?.server)!==null,g=ZO(n,e,r)??d??(m?new Se("PartialL\
ist"):null);return{keyring:f,groups:s,notes:e.notes,isAllListed:r,doubt:g,silent:c}}async function JO(n,e,t){let r=[],s=d=>d.then(()=>!0,p=>{r.push(p)}),o=Wa(n,e,Pn(n)),i=d=>Ka(n,d,{residence:o}).catch(
async p=>{let m=p instanceof se&&n.key.phrase&&await Dp(n,n.key.phrase,d);if(!m||m.keyring.keys.number!==n.key.keys.number)throw p}),a=({link:d,held:p})=>p&&s(i(d)),c=e.at(n.home?.server),l=c&&await a(
c),f=[l,...await Promise.all(e.homes.filter(d=>d!==c).map(a))],[u]=r,h=async d=>{if(await d.laterKey(n.timeLimitMs)!==null)throw new N("WrongKey")};return l||f.push(...await ja(pi(n,t,[]),d=>s(h(d)))),
{isTaken:f.includes(!0),refusals:r,unreached:u}}function ZO({key:n,home:e,mayLackGroups:t},{homes:r,hasMore:s,gap:o},i){let a=r.find(({link:l,held:f})=>!f&&(!i||l.server===e?.server)),c=s||o?.kind==="\
Unfollowed"||o&&!n.isBound||!e&&t;return a?.error??(c&&!i?new Se("PartialList"):null)}async function Ob(n,e,t){let[r,s,{phrase:o}]=[new Set(e.map(({id:f})=>f)),new Map,n.key],i=f=>f.announceKeys(t!==null).
catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return yu(n,e.map(Ga)).then(()=>null);let f=await Xn(n,o),u=pi(n,[],f.notes).filter(({id:p})=>!r.has(p)),h=QO(n,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.
all([h,ja(u,i)]);return t.doubt??d},[c]=await Promise.all([a().catch(f=>f),ja(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.has(f));return{home:c??l?.[1]??null,groups:s}}async function QO(n,e,t,r,s){let o=t.
at(n.home?.server);if(!o)return;if(!o.held)throw o.error;let i=({link:l,hint:f})=>!s||l.addresses.length===0&&f.addresses.length>0,c=[...t.homes.filter(l=>l!==o&&l.held?.keyring.keys.number!==n.key.keys.
number).filter(i).map(({hint:l})=>xu(l)),...rm([...t.notes,...r.map(Ga)])];await yb(n,e,o.link,o.held.vault,{notes:c,gap:s?null:t.gap})}var xs=class n{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:r,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!tt(c,S.labelBytes))throw new RangeError(`a name has at most ${S.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new ia(r,s.server,r.addresses(s)):null,[m,g]=[new Cl(r,p!==null),new mu(p,l)],w=s?.addresses&&{server:s.server,addresses:s.addresses},x=w&&hn(w)?w:null;
this.user={key:t instanceof Jt?t:Jt.import(t.exportSeed()),name:c,home:p,homeHint:x,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:r,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:r.public,home:s.server,handle:e,certificate:r.credential};await yf(s,l=>{let f=r.signed(v.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return bb(this.user,e)}async homeCard(){let{home:e,timeLimitMs:t}=this.user;if(!e)throw new RangeError("the client has no home");let r=Qo((await Je(
e,{kind:"Card"},"Card",t)).value);if(r?.value.hint.server!==e.server)throw new Ee("Shape");return r.value}pushKey(){return ub(this.user)}wakeFor(e,t){return hb(this.user,e,t)}get keyring(){return this.
user.key}get home(){return this.options.home}withKeys(e){return new n({...this.options,key:e})}static async recover(e,t){let{user:r}=new n({...t,key:e.recovery()}),s=await Xn(r,e),o=s.moveFrom(t.home?.
server)!==null,i=o?sm(r,s)??void 0:t.home,a=s.at(i?.server);if(i&&!a?.held)throw a?.error;if(o&&!i&&s.notes.length===0)throw new Se("NoAccount");let c=s.latest??Jt.restore(e,null),l=o?c.atHome(s.residence?.
home??null):i?c.atHome(Pn(r)):c,f=s.homes.filter(d=>d!==a&&!(i&&Ra(d))).map(({hint:d})=>d),u=new n({...t,key:l,home:i,formerHomes:f,mayLackGroups:t.mayLackGroups||!i}),h=!i||s.hasMore||s.gap?new Se("P\
artialList"):null;return{...u.withGroups([],s.notes),gap:s.homes.find(({held:d})=>!d)?.error??h}}deposit(e,t){return yu(this.user,[{kind:"Handle",value:e},...t.map(Ga)])}async tellFormerHomes(){let{key:e,
formerHomes:t}=this.user;return!e.certificate||t.length===0?new Map:vb(this.user).catch(r=>new Map(t.map(({server:s})=>[s,r])))}replacement(e){return this.nextClient(e,!1)}replacementOfAll(e){return this.
nextClient(e,!0)}async nextClient(e,t){let r=await Sb(this.user),s=sm(this.user,r),{user:o,options:i}=s?new n({...this.options,home:s}):this,{keyring:a,groups:c,notes:l,...f}=await Eb(o,r,e,t),u=new n(
{...i,key:a}).withGroups(c,l);u.client.replacing=f;for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}announceKeys(e){return Ob(this.user,e,this.replacing)}withGroups(e,t){let r=t.find(s=>s.kind===
"Handle")?.value??null;return{client:this,groups:pi(this.user,e,t),handle:r,gap:null}}async found(e,t,r="SinceJoin"){if(!tt(t,S.streamNameBytes))throw new RangeError(`a name has at most ${S.streamNameBytes}\
 bytes`);let s=`${e.server} ${r} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,r);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t),i}catch(i){throw this.
unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return mb(this.user,e,t)}async chartered(e,t){let{addresses:r}=e;this.keyring.homeProof(Pn(this.user),ce);let{id:s,part:o}=await gb(this.user,e,t),i=this.
group(s,r?[{server:e.server,addresses:r}]:[]);return i.learn(o),i}async join(e,t){let r=Kn(e),s=this.invited(r);return{group:s,session:await s.join(r,t)}}async preview(e,t=F()){let r=Kn(e);return this.
invited(r).preview(r,t)}async diagnose(e){return db(this.user,Kn(e))}invited(e){return new Yn(this.user,e.group,e.hints,e)}group(e,t=[]){return new Yn(this.user,e,t)}async open(e,t){let r=await e.read(),
s=r===null?await t():this.restore(r);return s.keepIn(e),r===null&&await s.persist(),s}inbox(e){return new wu(this.user,e)}restore(e){return Yn.restore(this.user,e)}};var vs=class{addresses({web:e}){return e&&eA(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:r}){let s={method:"POST",body:t,signal:r,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Ow,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function eA(n){if(!URL.canParse(n))return!1;let{protocol:e,hostname:t}=new URL(
n);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function P(n,e,...t){let r=document.createElement(n);return e&&(r.className=e),r.append(...t),r}function Ue(n,e,...t){let r=P("button",n,...t);return r.type="button",r.addEventListener("click",e),r}function Ab(){
let n=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",n,{capture:!0})}function ee(n){let e=document.getElementById(n);if(!e)throw new Error(`the page has no #${n}`);
return e}function de(n){return P("bdi","",Nn(n))}function Nn(n){return n.replace(/\p{Bidi_Control}/gu,"")}function vu(n){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(n)?.[0]}function mi(n,e){
return n.required=!0,n.addEventListener("input",()=>{let r=new TextEncoder().encode(n.value.trim()).length>e?`Type a shorter name, of at most ${De(e,"byte")}.`:"";n.setCustomValidity(vu(n.value)?r:"Ty\
pe a name that can be seen.")}),n}function om(n){return vu(n)?.toUpperCase()??""}function bu(n,e){let t=P("span","avatar",om(e));return t.style.setProperty("--hue",String(Number.parseInt(n.slice(0,4),
16)%360)),t.dataset.key=n,t.ariaHidden="true",t}function ku(n,e){let t=n.querySelector(".unread")??n.appendChild(P("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function bs(...n){
let e=Object.assign(Ue("close",()=>t.remove()),{ariaLabel:"Close"}),t=P("p","banner",P("span","",...n),e);return t}function Hn(n){let e=P("code","",n.slice(0,8));return e.title=n,e}function De(n,e){return`${n.
toLocaleString("en")} ${e}${Number(n)===1?"":"s"}`}function Su(){let{port1:n,port2:e}=new MessageChannel;return new Promise(t=>{n.onmessage=t,e.postMessage(null)}).finally(()=>n.close())}function gi(n){
let e=[[86400,"day"],[3600,"hour"],[60,"minute"]],[t,r]=e.find(([s])=>n%s===0)??[1,"second"];return De(n/t,r)}var Mb={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Eu=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Mb))this.lines.
set(e,Object.assign(P("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...r){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(P("strong","",Mb[e],P("span","unseen",`: ${t}. `)),P("small","",...r))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),r=P("span","who",...t?[de(t)," "]:[],Hn(e));return r.dataset.server=e,r}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${De(e.records.length,"signed record")} from that id`);let r=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return P("li",a?"current":"",this.server(o),P("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...r)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${De(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var tA=2e3;function Va(n){return(n instanceof se?n.errors.map(({cause:t})=>t):[n]).find(t=>t instanceof Ee)}async function nn(n,e=t=>{}){for(;;){let t=new Promise(r=>setTimeout(r,tA*(1+Math.random())));
try{return await n()}catch(r){if(!(r instanceof se||r instanceof Yt)||Va(r))throw r;e(r),await t}}}var cm=(n,e)=>e.some(t=>n instanceof t),Rb,Lb;function nA(){return Rb||(Rb=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function rA(){return Lb||(Lb=["advance","continue","continueP\
rimaryKey"].map(n=>IDBCursor.prototype[n]))}var lm=new WeakMap,im=new WeakMap,Ou=new WeakMap;function sA(n){let e=new Promise((t,r)=>{let s=()=>{n.removeEventListener("success",o),n.removeEventListener(
"error",i)},o=()=>{t(co(n.result)),s()},i=()=>{r(n.error),s()};n.addEventListener("success",o),n.addEventListener("error",i)});return Ou.set(e,n),e}function oA(n){if(lm.has(n))return;let e=new Promise(
(t,r)=>{let s=()=>{n.removeEventListener("complete",o),n.removeEventListener("error",i),n.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{r(n.error||new DOMException("AbortError","AbortError")),
s()};n.addEventListener("complete",o),n.addEventListener("error",i),n.addEventListener("abort",i)});lm.set(n,e)}var fm={get(n,e,t){if(n instanceof IDBTransaction){if(e==="done")return lm.get(n);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return co(n[e])},set(n,e,t){return n[e]=t,!0},has(n,e){return n instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in n}};function _b(n){fm=n(fm)}function iA(n){return rA().includes(n)?function(...e){return n.apply(um(this),e),co(this.request)}:function(...e){return co(n.apply(um(this),e))}}function aA(n){return typeof n==
"function"?iA(n):(n instanceof IDBTransaction&&oA(n),cm(n,nA())?new Proxy(n,fm):n)}function co(n){if(n instanceof IDBRequest)return sA(n);if(im.has(n))return im.get(n);let e=aA(n);return Object.is(e,n)||
(im.set(n,e),Ou.set(e,n)),e}var um=n=>Ou.get(n);function Bb(n,e,{blocked:t,upgrade:r,blocking:s,terminated:o}={}){let i=indexedDB.open(n,e),a=co(i);return r&&i.addEventListener("upgradeneeded",c=>{r(co(
i.result),c.oldVersion,c.newVersion,co(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var cA=["get","getKey","getAll","getAllKeys","count"],lA=["put","add","delete","clear"],am={};function Tb(n,e){if(!(n instanceof IDBDatabase&&!(e in n)&&typeof e=="string"))return;if(am[e])return am[e];
let t=e.replace(/FromIndex$/,""),r=e!==t,s=lA.includes(t);if(!(t in(r?IDBIndex:IDBObjectStore).prototype)||!(s||cA.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return r&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return am[e]=o}_b(n=>({...n,get:(e,t,r)=>Tb(e,t)||n.get(e,t,r),has:(e,t)=>!!Tb(e,t)||n.has(e,t)}));
var fA=["advance","continue","continuePrimaryKey"],Cb={},hm=new WeakMap,Pb=new WeakMap,uA={get(n,e){if(!fA.includes(e))return n[e];let t=Cb[e];return t||(t=Cb[e]=function(...r){hm.set(this,Pb.get(this)[e](
...r))}),t}};async function*hA(...n){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...n)),!e)return;e=e;let t=new Proxy(e,uA);for(Pb.set(t,e),Ou.set(t,um(e));e;)yield t,e=await(hm.get(t)||
e.continue()),hm.delete(t)}function Ib(n,e){return e===Symbol.asyncIterator&&cm(n,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&cm(n,[IDBIndex,IDBObjectStore])}_b(n=>({...n,get(e,t,r){return Ib(
e,t)?hA:n.get(e,t,r)},has(e,t){return Ib(e,t)||n.has(e,t)}}));var lo=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async r=>{let{store:s,done:o}=r.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,r=await t?.catch(()=>null);try{if(r)return await e(r)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=Bb(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var ks="guildhall.keys",dA=new lo(ks,"keys");function dm(){let[n,e]=[localStorage.getItem(ks),localStorage.getItem("guildhall.key")];return n?JSON.parse(n):e?{keyring:e}:null}var Nb;async function Hb(){
await pm(n=>n??dm()??mm(Jt.generate()))}function wn(){return dm()??Nb}async function pm(n){let e=await dA.update(ks,t=>JSON.stringify(n(t?JSON.parse(t):null)));Nb=JSON.parse(e),localStorage.setItem(ks,
e)}function za(n){return pm(()=>n)}function wi(n){return pm(e=>({...e??wn(),...n}))}function mm(n){return{keyring:n.export(),unsaved:n.phrase?.words()}}function gm(n){let e=dm();return e!==null&&Jt.import(
e.keyring).public===n}var wm=({id:n})=>`guildhall.told.${n}`;function ym(n){n.chain&&localStorage.getItem(wm(n))===null&&xm(n)}function Au(n){return ym(n),Number(localStorage.getItem(wm(n)))}function xm(n){localStorage.setItem(
wm(n),`${n.chain?.current.loss??0}`)}var Ub=(n,{id:e})=>`guildhall.unstored.${n}.${e}.`,vm=0;async function bm(n,e,t){let r=Ub(n,e)+t.id;vm=Math.max(vm+1,Date.now());try{localStorage.setItem(r,Ua({order:vm,...t}))}catch{}await e.outbox.add(
t.id,t.stream,t.content).finally(()=>localStorage.removeItem(r))}function Db(n,e){let r=Object.keys(localStorage).filter(s=>s.startsWith(Ub(n,e))).map(s=>({key:s,item:Zp(localStorage.getItem(s)??"")}));
return r.sort((s,o)=>s.item.order-o.item.order),Promise.all(r.map(({key:s,item:o})=>e.outbox.get(o.id)?localStorage.removeItem(s):bm(n,e,o)))}var Mu="guildhall.group.",Fb="guildhall.open.",pA=2e3,mA=new Intl.Collator(void 0,{numeric:!0});function Kb(){navigator.storage?.persist()}function yi(){return localStorage.getItem("guildhall.name")??
""}function Xa(n){localStorage.setItem("guildhall.name",n)}function Wr(){return Object.keys(localStorage).filter(t=>t.startsWith(Mu)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,r)=>mA.
compare(t.name,r.name))}var jb=new lo("guildhall","groups"),qb=new lo("guildhall.memberships","memberships");async function $b(){for(let n of await qb.readAll()){let{user:e,id:t,name:r}=JSON.parse(n);
!Ss(t)&&gm(e)&&localStorage.setItem(Mu+t,JSON.stringify({id:t,name:r}))}}function gA(n){return{read:()=>jb.read(n),update:async e=>{await jb.update(n,e)}}}var vr=class n{constructor(e,t,r,s){this.group=
e;this.user=t;this.store=r;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(Fb+e.id)??s?.open??e.id,ym(e);let o=()=>this.state==="owed"&&this.save();addEventListener("pageh\
ide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;state="ready";isKept=!1;static async open(e,t,r=null){let[s,o]=[Ss(t),gA(t)],i=await o.read(),a=i??s?.saved,c=a?e.
restore(a):r?e.invited(r):e.group(t);return i===null&&c.markDeliveredRead(),new n(c,e.keyring.public,o,s)}keep(){return this.isKept?this.group:(this.group.keepIn(this.store),Db(this.user,this.group),this.
isKept=!0,this.group)}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(Fb+this.group.id,e),this.list(Ss(this.group.id)?.saved)}async save(){if(this.name===void 0)return;
let[{user:e,name:t},{id:r}]=[this,this.keep()],s=Ss(r)?.name!==t;await Promise.all([this.group.persist(),s&&qb.update(r,()=>JSON.stringify({user:e,id:r,name:t}))]),this.list(void 0)}list(e){if(!gm(this.
user))return;let{group:t,name:r="",open:s,end:o}=this,i={id:t.id,name:r,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(Mu+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.
state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},pA)}};function Ss(n){return JSON.parse(localStorage.getItem(Mu+n)??
"null")}function Ut(){return Jt.import(wn().keyring)}function Gb(){let n=({public:t,keys:r})=>`${t} ${r.number}`,e=n(Ut());addEventListener("storage",({key:t})=>t===ks&&n(Ut())!==e&&location.reload())}function Cu(){
return wn().unsaved}function Ru(n){return Promise.all(Wr().map(async({id:e})=>(await vr.open(n,e)).group))}function wA({home:n,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(n)throw n}var yA=3e3,Tu=class{constructor(e){this.home=e;this.options={home:e,transport:new vs}}home;options;isReplacing=!1;client(e=""){
let[t,r]=[Ut(),!!wn().listed];return new xs({...this.options,key:t,name:e,protectsOwnership:!Cu(),mayLackGroups:r&&!t.isBound,isFirstHome:!r})}async register(e,t){await e.register(Lu(e),t).catch(r=>{if(!(r instanceof
Ce&&r.problem.kind==="HandleTaken"))throw r})}async registerUnlessSilent(e){let t=new Promise(r=>setTimeout(r,yA));await Promise.race([nn(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&
(await e.deposit(Lu(e),[t,...await Ru(e)]),wn().listed||await wi({listed:!0}))}async addPhrase(){let e=wn();await za(mm(Ut().withRecovery()));let t=this.client();await t.deposit(Lu(t),[]).catch(async r=>{
throw r instanceof Se&&await za(e),r}),wA(await t.announceKeys(await Ru(t)))}async confirmSaved(e){let t=this.client(),{server:r,addresses:s=[]}=this.home,o=t.keyring.unlocked(fr.parse(e)).atHome({server:r,
addresses:s});await this.register(t),await t.deposit(Lu(t),await Ru(t)),await wi({keyring:o.export(),unsaved:void 0,listed:!0})}async replaceKey(e,t,r){let s=this.client().withKeys(Ut().unlocked(fr.parse(
e))),o=await Ru(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await za({keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.
announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:Ss(d)?.name||d.slice(0,8)})),f=l.filter(({id:d})=>r.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await wi({gone:f,news:h||u.
length>0?void 0:"replaced",unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),await Wb(i,a.slice(o.length))}async restore(e){let[{client:t,groups:r,gap:s},o]=[await xs.recover(fr.parse(e),this.options),
Ut()],i=o.public===t.keyring.public;if(!i&&Wr().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");let a=(i&&o.keys.number>t.keyring.keys.number?
o:t.keyring).export();await za({keyring:a,listed:!0,news:s?"partial":void 0,unfinished:a===wn().keyring?wn().unfinished:void 0}),await Wb(t,r)}};async function Wb(n,e){let t=async r=>{let s=await r.snapshot().
catch(()=>null),o=await vr.open(n,r.id);o.group.merge(r.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??r.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function Lu({keyring:n}){
return`web-${n.public.slice(0,16)}`}var Vb="No server could answer for this group. Try again in a moment.",xA={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",PassInvalid:"This pass is used, has expired, or is for another key than this browser's. Ask for a new one.",TimedOut:"\
A moderator has timed you out.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite lets you in."};function km(n,e){return n instanceof se&&n.
errors.some(({cause:t})=>t instanceof Ce&&t.problem.kind===e)}function Gr(n){let e=n instanceof N&&xA[n.refusal];if(e)return e;if(n instanceof Ce&&n.problem.kind==="Full")return"This server is full, a\
nd takes no more accounts. Ask its operator for more room.";if(n instanceof Kt)return`No receipt came, so that may or may not be saved. ${Gr(n.cause)}`;if(n instanceof fn)return"The server has lost a \
ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";if(n instanceof Xt)return"The server is full. Members can still read, leave and delete. Ask its operator for mo\
re room.";let t=o=>km(n,o);if(t("Full"))return"Your home says that the group's server is full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the\
 operator of its server.";if(n instanceof Ce&&n.problem.kind==="BadToken")return"That token is not valid. It may have expired, or be used up.";if(Sm(n))return`This server does not let you register. As\
k its operator for a token, or to allow your key: ${Ut().public}`;let r=Va(n);if(r)return`A server's answer failed the check \u201C${r.failure}\u201D, and was thrown away.`;if(n instanceof se)return Vb;
let s=Nn(n instanceof Error?n.message:String(n));return`${s.charAt(0).toUpperCase()}${s.slice(1)}.`}function zb(n){let e=Gr(n instanceof Kt?n.cause:n);return`${e===Vb?"No receipt has come yet.":e} The\
 page keeps trying.`}function Sm(n){return n instanceof Ce&&n.problem.kind==="NotAllowed"}function We(n,...e){let t=n instanceof ze&&n.evidence,r=t?Ue("link",()=>vA(t),"Save the evidence"):"";ee("prob\
lem").replaceChildren(bs(Gr(n),r&&" ",r,...e))}async function Iu(n,e){n.inert=!0;try{await e()}catch(t){n.inert=!1,We(t)}}function br(){ee("problem").replaceChildren()}function vA(n){let e=URL.createObjectURL(
new Blob([new Uint8Array(n)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Vr=ee("dialog");function Ct(n,e,t,r){let s=!1,[o,i]=[P("p",""),P("button","",t)];[o.role,i.type,Vr.ariaLabel]=["alert","submit",n];let a=Ue("link",()=>Vr.close(),"Not now"),c=P("form","",P("h1","",
n),...e,o,P("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await r(),s=!0,c.isConnected&&Vr.close()}catch(f){o.append(Gr(f))}i.
disabled=!1}),Vr.replaceChildren(c),Vr.onclose=()=>Vr.open||c.remove(),Vr.open||Vr.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>Vr.addEventListener("close",()=>l(s),{once:!0}))}
function Mt(n,e){return P("label","",n,e)}var Bu=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let r=e?.settings.rules.locked&&e.role==="Member",s=e&&!e.settings.rules.closed&&!r,o=s&&(e.role!=="Member"||!e.settings.rules.
no_circles);Es("new-circle",o&&(()=>this.createCircle()));let i=s&&e.role!=="Member";Es("new-channel",i&&(()=>this.createChannel(e))),ee("timelines").classList.toggle("moderated",!!(e&&e.role!=="Membe\
r")),ee("timelines").classList.toggle("owned",e?.role==="Owner"),Es("lockdown",i&&(()=>this.lockDown(!e.settings.rules.locked))),ee("lockdown").textContent=e?.settings.rules.locked?"Lift the lockdown":
"Lock this group down";let a=t?.channel;if(Es("change-channel",i&&a&&(()=>this.changeChannel(t.id,a))),t&&z(t.id)){Es("make-invite",i&&(()=>this.invite(e,e))),Es("leave",()=>{this.group.unfollowChannel(
t.id),this.enter(this.group.id)}),ee("leave").textContent="Stop following this channel";return}Es("make-invite",s&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let c=t?.id===this.group.id;Es("leave",
t&&!(c&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${c?"group":"circle"}`}createChannel({settings:e}){let[t,r]=[Em(),_u(e.full_since!==null)],s=["Every member can read\
 a channel.",Mt("Name",t),Mt("Newcomers can read what came before them",r)];Ct("New channel",s,"Create",async()=>this.enter(await hd(this.group,t.value.trim(),r.checked?"Full":"SinceJoin")))}changeChannel(e,t){
let r=Object.assign(Em(),{value:t.name}),s=_u(t.is_archived),o=[Mt("Name",r),Mt("Archived: it can be read, and nobody posts",s)];Ct("Change this channel",o,"Save",async()=>{r.value.trim()!==t.name&&await dd(
this.group,e,r.value.trim()),s.checked!==t.is_archived&&await pd(this.group,e,s.checked)})}lockDown(e){let[t,r,s]=e?["Lock down?","Nobody joins, and only the group's moderators post, in any stream.","\
Lock down"]:["Lift the lockdown?","Members can post again, and invites work.","Lift"];Ct(t,[r],s,()=>this.group.set(this.group.id,{kind:"Rule",value:{kind:"Locked",value:e}}))}createCircle(){let e=Em();
Ct("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Mt("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(e.value.trim())))}invite(e,t){let r=e.role===
"Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=f=>P("div","",`${s} the link can join `,de(t.settings.name),` ${f}.`),{previewed:i}=e.settings.rules,
[a,c]=[_u(i),_u(!1)],l=[Mt("All links show the group's name, topic and size",a),t.id===e.id?Mt("This one lasts until it is revoked, even if my key changes",c):""];Ct("Invite people",[o("for 7 days"),...e.
role==="Owner"?l:[]],"Make a link",async()=>{let{group:f}=this;a.checked!==i&&await f.set(f.id,{kind:"Rule",value:{kind:"Previewed",value:a.checked}});let u=c.checked?f.lastingInvite({validForS:1/0}):
f.invite(r),h=new URL(`#${await u}`,location.href).href,d=Object.assign(P("textarea",""),{value:h,readOnly:!0,rows:5});Ct("Invite people",[o(c.checked?"until it is revoked":"for 7 days"),Mt("Link",d)],
"Copy",()=>navigator.clipboard.writeText(h)),d.select()})}leave({id:e,settings:t}){let r=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",de(t.name),`${r}. Your messages\
 stay.`];Ct("Leave?",[P("div","",...s)],"Leave",()=>this.group.leave(e))}};function Em(){return mi(P("input",""),S.streamNameBytes)}function _u(n){return Object.assign(P("input",""),{type:"checkbox",checked:n})}
function Es(n,e){Object.assign(ee(n),{hidden:!e,onclick:e||null})}var zr=class{constructor(e,t,r,s=0){this.shown=e;this.read=t;this.take=r;this.pauseMs=s;this.wanted=e}shown;read;take;pauseMs;wanted;isReading=!1;async follow(e){if(this.wanted=e,!this.isReading){this.
isReading=!0;try{for(;this.shown!==this.wanted;){let t=this.wanted,r=this.pauseMs>0&&new Promise(o=>setTimeout(o,this.pauseMs)),s=await nn(this.read);this.shown=t,this.take(s),await r}}catch(t){t instanceof
N||We(t)}this.isReading=!1}}},xi="0".repeat(64),Pu=2e3;var vi=class{root;choose;name=de("");constructor(e,t){this.choose=Ue(e,t,this.name),this.root=P("li","",this.choose)}draw(e,t,r){this.name.textContent!==Nn(e)&&(this.name.textContent=Nn(e)),ku(this.choose,
t),this.choose.ariaCurrent=String(r)}};var Nu=class{constructor(e,t,r){this.group=e;this.choose=t;this.onChange=r;this.latest=new zr(xi,()=>Vi(e),s=>this.take(s))}group;choose;onChange;rows=new Map;buttons=new Map;names=new Map;latest;nameOf(e){
return this.names.get(e)}take(e=new Map){this.rows=e;for(let[t,{name:r}]of e)this.names.set(t,r);this.onChange()}buttonOf(e){let t=this.buttons.get(e)??new vi("channel",()=>this.choose(e));return this.
buttons.set(e,t),t}follow({tip:e}){this.latest.follow(e.roots.channels)}draw(e,t){let s=[...this.rows].sort(([,i],[,a])=>Number(i.is_archived)-Number(a.is_archived)).map(([i,{name:a,is_archived:c}])=>{
let[l,f]=[this.buttonOf(i),this.group.followed.has(i)];return l.draw(a,f?t(i):0,i===e),l.root.title=f?"":"You do not follow this, so it has no unread count. Open it to follow it.",l.root.classList.toggle(
"quiet",c||!f),l.root}),o=ee("channels");(s.length!==o.children.length||s.some((i,a)=>i!==o.children[a]))&&o.replaceChildren(...s)}};var Hu=class{constructor(e,t,r){this.user=e;this.stream=t;this.send=r;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){br();try{if(new TextEncoder().encode(this.box.value).length>S.bodyBytes)throw new RangeError(`a message has at most ${De(S.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){We(e)}}};var bA={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},kA="This group cannot be reached. It will catch up by itself.",SA="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[EA,OA]=[5,2e3],Uu=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Gr(e.cause)}`,this.isOut||=e.cause instanceof se||e.cause instanceof
Yt,this.isBroken||=["Rollback","Fork"].includes(Va(e.cause)?.failure??""),km(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>EA?setTimeout(t,OA):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof se||We(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${SA}.`:this.
isOut?kA:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&bA[this.awaited],r=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",r?"running":"passed",r??"Each commit links to the last")}};var AA=300,MA=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),RA=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),LA=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Om({
header:n}){return LA.format(n.time*1e3)}function fo(n,{position:e,id:t,header:r},...s){let o=r.time*1e3,i=P("span","stamp",MA.format(o),P("span","",` \xB7 #${e}`));return i.title=`${RA.format(o)}
Commit ${t}
Tenure ${r.tenure}`,P("li",n,...s,i)}function Am(n,e){let t=` A message was here, and commit #${e} provably removed it.`;return fo("withheld",n,P("p","",P("strong","","Withheld."),t))}function Mm(n,e){
let t=e.purges.purgeOf(n);if(!n.entry)return Am(n,n.purge);if(t!==null){let u=` This browser saw commit #${t} remove this message. The server has brought it back.`;return fo("withheld",n,P("p","",P("s\
trong","","Withheld."),u))}let{author:r,content:s}=n.entry,{people:o,checks:i}=e;if(s.kind==="Seal"){if(e.serverOf(n.header.tenure)===s.server)return fo("event",n,P("p","",i.server(s.server)," took a \
new key for this group"));let u=[` Tenure ${n.header.tenure} sealed this stream. It goes on under `,i.server(s.server)];return fo("seal",n,P("p","",P("strong","","Handoff."),...u))}if(s.kind==="Jump"&&
z(n.stream)&&n.index<=1n)return fo("event",n,P("p","","This channel's numbering begins here"));if(s.kind!=="Message")return fo("event",n,P("p","",...TA(s,o.label(r),e)));let a=/^text\//i.test(s.content_type)?
P("p","text",Nn(new TextDecoder().decode(s.body))):P("p","opaque",`${De(s.body.length,"byte")} of `,de(s.content_type));a.dir="auto";let{signer:c}=n.entry.annex,l=o.keyTag(r,c.kind==="Certified"?c.value.
number:0,"earlier key"),f=fo("message",n,o.avatar(r),P("div","author",o.label(r),l),a);return f.append(r===e.me?Ue("link retract",()=>e.retract(n),"Retract"):o.ranked(Ue("link time-out",()=>e.timeOut(
r),"Time out"),r)),f.tabIndex=-1,f}function Yb(n,{entry:e,header:t}){let r=JSON.stringify(n.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return n.entry?.author===e?.author&&r&&t.time-n.header.
time<AA}function TA(n,e,{people:t,checks:r}){switch(n.kind){case"Create":return[e," created ",de(n.name)];case"Join":return[e," joined"];case"Add":return[e," added ",t.label(n.user)];case"Offer":return[
e," offered a place to ",t.label(n.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":return[t.label(n.user),n.certificate.number?" r\
eplaced their key":" added a recovery key"];case"Channel":return n.value.kind==="Archive"?[e,n.value.is_archived?" archived a channel":" reopened a channel"]:[e,n.value.kind==="Create"?" created the c\
hannel ":" renamed a channel to ",de(n.value.name)];case"BeginChannel":return["This channel began"];case"Later":return[e," did something that only a later release can show"];case"Jump":return["The ser\
ver restarted"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and the server closed this circle"];case"Leave":return[e," left"];case"\
Kick":return[e," removed ",t.label(n.user)];case"Ban":return[e," banned ",t.label(n.user)];case"Unban":return[e," lifted the ban on ",t.label(n.user)];case"SetRole":return[e," made ",t.label(n.user),`\
 a ${n.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed their profile"];case"Set":return[e,...Rm(n.
value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,n.is_paused?" paused an invite":" resumed an invite"];case"RateInvite":return[e,
` let an invite admit ${n.per_minute??"any number"} a minute`];case"KeepInvite":return[e,n.is_lasting?" made an invite the group's own":" gave an invite back to its maker"];case"Timeout":return n.for_s===
0?[e," lifted the timeout of ",t.label(n.user)]:[e," timed ",t.label(n.user),` out for ${gi(n.for_s)}`];case"Retract":return[e,` retracted #${n.position}`];case"Purge":return[e,` purged ${Xb(n.ranges)}`];case"\
Missing":return[`The copy lacked the texts of ${Xb(n.ranges)}`];case"PassOwnership":return[t.label(n.user)," is now the owner"];case"Removal":return[t.label(n.user)," is no longer in the group"];case"\
Expire":return[`Messages before #${n.before} expired`];case"Rehome":return[t.label(n.user)," changed their home"];case"Home":return["The addresses of the home ",r.server(n.home)," were noted"];case"Lo\
ss":return[`The server went on from a copy. Anything from #${n.first_lost} until here is lost.`];case"Standby":return n.value?[r.server(n.value.server)," is now the standby. It keeps a copy of every c\
ircle."]:["The standby was dismissed"];case"HandoffAborted":return["A handoff to ",r.server(n.server)," was given up. That server may have read a copy."]}}function Xb(n){return n.map(({start:e,end:t})=>t>
e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function CA({kind:n,value:e}){let t=e?"only moderators":"every member";switch(n){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members \
wait ${De(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purg\
es`;case"Heir":return e?" named the circle's heir":" named no heir";case"Locked":return e?" locked the group down":" lifted the lockdown";case"Previewed":return e?" let links show the group's name, to\
pic and size":" let links show nothing of the group";case"Closed":return e?" closed the group":" opened the group again"}}function Rm(n){switch(n.kind){case"Name":return n.value?[" renamed this to ",de(
n.value)]:[" changed the name"];case"Topic":return n.value?[" set the topic: ",de(n.value)]:[" changed the topic"];case"History":return[n.value==="Full"?" opened history from here on to newcomers":" c\
losed history to newcomers"];case"RetentionS":return[n.value===null?" turned expiry off":` made messages expire after ${De(n.value,"second")}`];case"KeysOpen":return[` let ${n.value?"every member":"on\
ly moderators"} set application keys`];case"Later":return[" changed a setting that only a later release can show"];case"Rule":return[CA(n.value)];case"Key":return[n.value?" set the key ":" removed the\
 key ",de(n.name)]}}var Jb=5,IA={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban",Unban:"the lifting of a ban",Add:"an addition to a circle",SetProfile:"\
a change of profile",PauseInvite:"the pausing or resuming of an invite",RateInvite:"an invite's rate",KeepInvite:"a change of how long an invite lasts",Revoke:"the end of an invite"};function Zb(n,e){
let t=(...r)=>P("span","",...r);if(n.kind==="Create")return t("the circle ",de(n.name));if(n.kind==="Set")return t("that you",...Rm(n.value));if(n.kind==="Timeout")return n.for_s===0?t("the end of the\
 timeout of ",e(n.user)):t("a timeout of ",e(n.user),` (its ${gi(n.for_s)} would begin anew)`);if(n.kind==="Channel"){let{value:r}=n;return r.kind==="Archive"?`the ${r.is_archived?"archiving":"reopeni\
ng"} of a channel`:t(r.kind==="Create"?"the channel ":"the renaming of a channel to ",de(r.name))}if(n.kind!=="Message"){let r=IA[n.kind]??"a change";return"user"in n?t(r," (",e(n.user),")"):r}return/^text\//i.
test(n.content_type)?de(new TextDecoder().decode(n.body).slice(0,80)):"a message"}function Lm(n,e=Hn){return[...n.slice(0,Jb).flatMap((r,s)=>[s>0?", ":"",Zb(r,e)]),n.length>Jb?", and more. ":". "]}var bi=class{constructor(e,t,r=Hn){
this.group=e;this.keep=t;this.label=r}group;keep;label;root=Object.assign(P("div","offer"),{id:"lost",hidden:!0});drawn="";get hasJoin(){return this.group.lost().some(({addressed:e})=>e.stream===this.
group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().filter(({addressed:c})=>c.entry.content.kind!=="Message"),t=e.map(({position:c,isCertain:l,addressed:f})=>`${f.stream} ${c} ${l}`).
join();if(t===this.drawn)return;[this.drawn,this.root.hidden]=[t,e.length===0];let r=Lm(e.map(({addressed:c})=>c.entry.content),this.label),o=[`The server ${e.every(({isCertain:c})=>c)?"has":"may have"}\
 lost ${De(e.length,"commit")} of yours: `,...r],i=e.map(c=>P("li","",Zb(c.addressed.entry.content,this.label),". ",...this.buttons([c],"Repeat","Drop"))),a=P("details","",P("summary","","Choose one b\
y one"),P("ul","",...i));a.open=this.root.querySelector("details")?.open??!1,this.root.replaceChildren(P("p","",...o,...this.buttons(e,"Send again","Dismiss")),e.length>1?a:"")}buttons(e,t,r){let s=Ue(
"link",()=>Iu(s,()=>this.each(e,o=>this.repeat(o))),t);return[s," ",Ue("link",()=>this.each(e,o=>this.group.dismiss(o)),r)]}async repeat(e){await this.group.repeat(e).catch(t=>{let r=t instanceof Kt?t.
cause instanceof N:t instanceof N&&t.refusal==="NoAccess";if(r&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),We("it is too late to bring that circle back. Make a new one");if(!(r||
t instanceof N||t instanceof ir))throw t;We(t)})}async each(e,t){let r=this.hasJoin;try{for(let s of e)await t(s)}finally{this.drawn="?",this.draw(),await this.keep(),r&&!this.hasJoin&&location.reload()}}};var Du=class{lines=new Map;show(e,...t){this.drop(e);let r=bs(...t);this.lines.set(e,r),ee("notice").prepend(r)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function Fu(n){return n?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function ju(n){return`The group has gone on from a copy. What was saved after ${new Date(n*1e3).toLocaleString()} may be lost.`}function Qb({current:{copied:n,
server:e},tenures:t},r){let[s,o]=[r.server(e),t.at(-2)?.server===e];return n!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var _A=20,Ku=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=P("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,r=await nn(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!r||e!==this.asked||(this.mayHaveAny=r.length>0,JSON.stringify(r)===this.drawn))return;this.drawn=JSON.stringify(r);let s=r.sort((a,c)=>c.expires-
a.expires).slice(0,_A),o=r.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[P("li","offer",`and ${De(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:r}){let s=async a=>{await Iu(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ue("l\
ink",()=>s(a),a)),i=P("li","offer",P("span","",this.people.label(r)," offers you a place in ",de(t)),...o);return i}};var qu=class{constructor(e,t,r,s){this.user=e;this.group=t;this.purges=r;this.screen=s;this.outbox=t.outbox,this.outbox.onChange(()=>this.draw());let o=(i,a)=>Ue("link",()=>Promise.all(this.failed().map(
a)).catch(We),i);this.summary.append(P("span",""),o("Send all again",i=>i.content&&!this.mayBePurged(i)&&this.outbox.retry(i.id)),o("Discard all",({id:i})=>this.outbox.discard(i))),ee("outbox").before(
this.summary)}user;group;purges;screen;rows=new Map;seen=new Set;isStarted=!1;outbox;summary=Object.assign(P("p","offer"),{id:"unsent",hidden:!0});failed(){return this.outbox.items().filter(e=>e.failure&&
!this.isNeedless(e))}isNeedless({isNeedless:e,failure:t,authorHash:r}){return e||t!==null&&this.purges.has(r)}mayBePurged({stream:e,failure:t}){let r=({addressed:s})=>s.stream===e&&s.entry.content.kind===
"Leave";return t==="Lost"&&(!this.screen.stream(e)||this.group.lost().some(r))}start(){this.isStarted=!0,this.draw()}send(e,t){this.add(crypto.randomUUID(),e,{kind:"Message",content_type:"text/plain",
body:new TextEncoder().encode(t)})}retract({stream:e,position:t,entry:r}){let s=`retract ${e} ${t} `;if(!r||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,salt_hash:v.
salt(r.salt)};this.add(s+crypto.randomUUID(),e,o)}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:r})=>r.author));for(let{id:r,status:s,authorHash:o}of this.outbox.items())
s==="Waiting"&&t.has(o)&&this.seen.add(r);this.draw()}add(e,t,r){bm(this.user,this.group,{id:e,stream:t,content:r}).catch(We),this.start(),ee("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){
if(!this.isStarted)return;let e=new Map(this.outbox.items().flatMap(a=>this.isListed(a)?[[a.id,a]]:[]));for(let[a,{shown:c,content:l}]of this.rows){if(e.has(a))continue;c.remove(),this.rows.delete(a);
let f=l?.kind==="Message"&&this.outbox.get(a);f&&this.screen.stream(f.stream)?.timeline.scrollToEnd()}let[t,r]=[this.failed().length,new Set(this.group.lost().map(({addressed:a})=>a.stream))],s=[...e.
values()].filter(a=>this.drawRow(a,r.has(a.stream)));this.summary.hidden=t<2,this.summary.firstElementChild?.replaceChildren(`${De(t,"message")} may not be in the group.`);let o=s.findLast(({status:a})=>a===
"Failed"||this.outbox.problem);o&&this.rows.get(o.id)?.shown.lastElementChild?.scrollIntoView({block:"nearest"});let i=a=>[...e.values()].some(c=>c.status===a&&this.isReadable(c));this.screen.setAwaited(
i("Sent")?"tail":i("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:r,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.seen.has(t)&&!this.isNeedless(e):(this.seen.delete(t),this.
screen.hasChannel(r)&&!this.group.followed.has(r)?!1:this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(r)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let r=this.screen.stream(e)?.
timeline.member.floor;return r===void 0?this.screen.hasChannel(e):(t??r)>=r}drawRow(e,t){let r=this.rows.get(e.id)??this.addRow(e),[s,o,i]=this.describe(e,t);r.streamName=this.screen.nameOf(e.stream)??
r.streamName;let a=[s,r.streamName,i].join();if(r.status===a)return!1;let c=(u,h)=>Ue("link",()=>h().catch(We),u),l=s==="held"||s==="failed"&&e.content,f=P("small","",o,de(r.streamName),i);return l&&f.
append(c("Send again",()=>this.outbox.retry(e.id))),s!=="waiting"&&s!=="saved"&&f.append(c(l?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[r.status,r.shown.className]=[a,s],r.shown.lastElementChild?.
replaceWith(f),!0}addRow({id:e,stream:t,content:r}){let s=this.screen.stream(t),o=r?.kind==="Retract"?["Retract: ",de(s?.timeline.textAt(r.position)?.slice(0,80)??`#${r.position}`)]:[de(r?.kind==="Mes\
sage"?new TextDecoder().decode(r.body):"")],i=P("li","",P("p","unsent",...o),P("small","")),a=z(t)?"a channel":t===this.group.id?"the group":"a circle that you are no longer in",c={shown:i,content:r,streamName:a,
status:""};return this.rows.set(e,c),ee("outbox").append(i),c}describe(e,t){let[{status:r,failure:s},{problem:o}]=[e,this.outbox],i=s==="SlowMode"&&this.screen.stream(e.stream)?.slowS;return i?["faile\
d","To ",`: Slow mode is on, so wait ${De(i,"second")} after your last post.`]:(s==="NoAccess"||s==="NotMember")&&z(e.stream)&&this.screen.stream(this.group.id)?["failed","To ",": That channel was not\
 there. The server may have lost it."]:e.content&&this.mayBePurged(e)?["failed","To ",": The server has lost this. You had stopped reading there, so it may have been removed, and it is sent again only\
 by itself."]:s?["failed","To ",`: ${BA(s,e.content!==null,t)}`]:r==="Waiting"?o?["held","To ",`: ${zb(o)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Sav\
ed in ",", where you can no longer read it."]}};function BA(n,e,t){return n==="Unknown"&&(t||!e)?"The server has lost this, as far as this page can tell.":n==="Unknown"?"It may have been saved before \
you were removed.":n==="OverQuota"?"It is longer than you may write in this group for now.":n==="Lost"&&e?"The server has lost this. Send it again, unless it was retracted or removed since.":n==="Lost"?
"The server has lost a message of yours, which this browser no longer has.":Gr(n==="NotMember"?new ir:new N(n))}var PA=500,$u=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;roles=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=P("span","who",de(this.nameOf(e))," ",Hn(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return bu(e,this.
nameOf(e))}keyTag(e,t,r){let s=P("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:r}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}ranked(e,t){return Object.
assign(e.dataset,{ranked:t,role:this.roles.get(t)??""}),e}drawTag(e){let{signer:t="",number:r,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(r)&&(e.textContent=s)}holdTo(e){this.
edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,changesRoster:r})=>t.class==="Purge"&&r)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&
this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.
add(e),this.note(e,t)}note(e,{profile:t,keys:r,role:s}){let o=this.keyNumbers.get(e)??r.number;this.former.delete(e),this.names.set(e,t.name),this.roles.set(e,s),this.keyNumbers.set(e,Math.max(o,r.number)),
r.number>o&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await Su();this.wanted.size>
0;){let e=[...this.wanted];this.wanted.clear();try{let t=await nn(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let r=e.filter(o=>!t.has(o)),s=r.length>0?await nn(
()=>this.recentNames()):null;for(let o of r)this.former.add(o),this.roles.delete(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof N||We(t)}}this.isAsking=!1}async recentNames(){
let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:PA});for(let{author:r,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(
r,s.profile.name):s.kind==="SetProfile"?e.set(r,s.value.name):s.kind==="SetName"&&e.set(r,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){
let t=e.dataset.key??"",r=e.querySelector("bdi"),s=r?this.nameOf(t):om(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(r??e).textContent!==s&&((r??e).textContent=s)}for(let e of document.
querySelectorAll("[data-signer]"))this.drawTag(e);for(let e of document.querySelectorAll("[data-ranked]"))this.ranked(e,e.dataset.ranked??"")}}nameOf(e){let t=this.names.get(e)??"";return vu(t)?Nn(t):
"someone"}};var NA=1e3,ek=40,tk={Owner:0,Moderator:1,Member:2},Wu=class{constructor(e,t,r,s,o,i){this.group=e;this.stream=t;this.people=r;this.listing=new zr(null,()=>this.list(),a=>{let c=a.get(s)??this.roles.get(
s);this.roles=c?a.set(s,c):a;for(let[l]of this.shown())this.people.want(l);i()}),this.own=new zr(o,async()=>(await e.members(t,[s])).get(s)?.role,a=>{a&&this.roles.set(s,a),i()},Pu)}group;stream;people;roles=new Map;listing;own;load({
tip:e}){this.listing.follow(e.roots.roster)}follow(e){e.members<=ek?this.load(e):this.own.follow(e.edits)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),r=t.map(([o,i])=>P("li","",this.
people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":P("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...r,P("li","more",`and ${De(
s,"other")}`)]:r}shown(){return[...this.roles].sort(([,e],[,t])=>tk[e]-tk[t]).slice(0,ek)}async list(){let e=new Map;for await(let[t,r]of this.group.list(this.stream,"Roster"))if(this.stream===this.group.
id&&this.people.setRow(t,r),e.set(t,r.role).size>=NA)break;return e}};var nk=1024,HA=32,Gu=class{key;texts=new Map;ranges=new Map;byStream=new Map;saving=null;constructor(e){this.key=`guildhall.purged.${e}`,this.load(),addEventListener("storage",({key:t})=>t===this.key&&
this.load())}note(e){let t=this.ranges.size;for(let{stream:r,position:s,header:o,entry:i}of e)if(i?.content.kind==="Retract"&&this.addText([o.time,`${s}`,ki(v.author([i.author,i.content.salt_hash]))]),
i?.content.kind==="Purge")for(let{start:a,end:c}of i.content.ranges)this.addRange([o.time,`${s}`,ki(r),`${a}`,`${c}`]);this.ranges.size!==t&&(this.index(),this.saveSoon())}purgeOf({stream:e,position:t,
header:r}){if(r.class!=="Message")return null;let s=this.texts.get(ki(r.author));if(s)return BigInt(s[1]);let o=this.byStream.get(ki(e))?.find(({range:[c,l],start:f,end:u})=>f<=t&&t<u&&t<BigInt(l)&&r.
time<=c);if(!o)return null;let[i,a]=o.range;return this.addText([i,a,ki(r.author)]),BigInt(a)}has(e){return this.texts.has(ki(e))}addText(e){this.texts.has(e[2])||(this.texts.set(e[2],e),this.saveSoon())}addRange(e){
this.ranges.set(e.join(),e)}index(){this.byStream=new Map;for(let e of this.ranges.values()){let[,,t,r,s]=e,o=this.byStream.get(t)??[];o.push({range:e,start:BigInt(r),end:BigInt(s)}),this.byStream.set(
t,o)}}load(){let e=JSON.parse(localStorage.getItem(this.key)??"{}");for(let t of e.texts??[])this.texts.set(t[2],t);for(let t of e.ranges??[])this.addRange(t);[this.texts,this.ranges]=[rk(this.texts),
rk(this.ranges)],this.index()}saveSoon(){this.saving??=Promise.resolve().then(()=>{this.saving=null,this.load(),localStorage.setItem(this.key,JSON.stringify({texts:[...this.texts.values()],ranges:[...this.
ranges.values()]}))})}};function ki(n){return n.slice(0,HA)}function rk(n){return n.size<=nk?n:new Map([...n].sort(([,[e]],[,[t]])=>e-t).slice(-nk))}var sk=1e3,Tm=50,UA=80;function ok({entry:n}){let e=n?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&n?.annex.covers.some(t=>t?.kind==="Salt")===!0}function DA({entry:n},e){let t=n?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:r,end:s})=>r<=e&&e<s)}var Vu=class{constructor(e,t,r,s,o,i){this.member=e;this.hidden=t;this.context=r;this.readBefore=
s;this.readAt=o;this.onRead=i;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;hidden;context;readBefore;readAt;onRead;top=P(
"div","top");list=P("ol","");root=P("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;isSettled=!1;get isAtEnd(){return this.root.scrollHeight-
this.root.scrollTop-this.root.clientHeight<UA}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);
e&&!this.root.hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:r,shown:s})=>r.position===e&&s.className==="message");return(t&&au(t.commit)?.text)??null}jumpTo(e){
let[t,r]=[e[0],e.at(-1)];if(!(!t||!r||e.length<Tm||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,r.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<sk;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let r=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>r(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}async settle(e){this.isSettled||(this.isSettled=
!0,!(this.rows.length>0||this.purgesWhileLoading)&&(e>this.end&&(this.end=e),this.end>this.member.floor?await this.loadOlder(this.end):this.drawTop(),this.scrollToEnd()))}append(e,t){let r=e.filter(({
position:a})=>a>=this.end);t>this.end&&(this.end=t);let s=this.isFollowing;this.context.purges.note(e);let o=this.rowsOf(r);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=r.filter(
({header:a})=>a.class==="Purge");if(this.withhold(i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-sk)))a.remove();this.
divide(0,1),this.divide(Math.max(this.rows.length-o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let r=c=>e.has(c),s=e.position(t);
s<this.end&&(this.end=s),this.end=e.keptBefore(this.end);for(let{commit:c,shown:l}of this.rows)r(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>r(c.position));let o=this.rows.splice(
0,this.rows.findLastIndex(({purge:c})=>c!==null&&!r(c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.
end;this.purgesWhileLoading=null,this.drawTop(),i&&a>this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.
map(t=>({commit:t,shown:Mm(t,this.context),purge:t.purge}))}divide(e,t){this.rows.slice(e,t).forEach(({commit:r,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Om(r)],c=!i||Om(i.commit)!==a;s.querySelector("\
.day")?.remove();let l=r.position===this.firstNew,f=[l&&"New",c&&a].filter(Boolean).join(" \xB7 ");f&&s.prepend(P("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="mess\
age");s.toggleAttribute("data-continues",u&&Yb(i.commit,r))})}withhold(e){if(e.length!==0)for(let[t,r]of this.rows.entries()){let s=ok(r.commit)&&e.find(a=>DA(a,r.commit.position));s&&this.reread(r,s.
position).catch(We);let o=r.shown.className==="message"&&e.find(a=>cf(a,r.commit));if(!o)continue;this.context.purges.purgeOf(r.commit);let i=Am(r.commit,o.position);r.shown.replaceWith(i),[r.shown,r.
purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let r=await nn(()=>this.readAt(e.commit.position)),s=this.rows.indexOf(e);if(s<0||r?.id!==e.commit.id||ok(r))return;let o=Mm(r,this.context);
e.shown.replaceWith(o),this.rows[s]={commit:r,shown:o,purge:r.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let r=await this.readBefore(e).catch(i=>We(
i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop;this.context.purges.note(r??[]);let o=this.rowsOf(r??[]);this.list.prepend(...o.map(({shown:i})=>i)),this.rows.
unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.
member,t=this.rows[0]?.commit.position??e,r=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===r)return;if(this.top.dataset.state=r,t>e){let i=Ue("older",()=>this.loadOlder(t),`Load \
older (${De((this.rows[0]?.commit.index??0n)-this.hidden,"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let{hidden:s}=this,o=s===0n?"This i\
s the start of the stream.":`The ${De(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(P("p","floor",P("strong","",`Your floor is #${e}.`),` ${o}`))}};var FA=[600,3600,86400,7*86400],jA=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"short"}),ik=3,KA=1e3,zu=class{constructor(e,t,r,s){this.group=e;this.me=t;this.people=r;this.notices=s;
this.latest=new zr(xi,async()=>({all:await this.read(),time:await e.time()}),({all:o,time:i})=>{[this.running,this.offsetS]=[o,i-Date.now()/1e3],this.tell()},Pu)}group;me;people;notices;latest;moderates=!1;running=new Map;offsetS=0;timer;told={
own:0,others:""};follow({tip:{roots:e}},t){this.moderates=t,this.latest.follow(e.timeouts===xi?xi:`${e.timeouts} ${t}`)}async read(){if(this.moderates)return this.group.timeouts();let e=await this.group.
timeoutOf(this.me);return new Map(e?[[this.me,e]]:[])}tell(){let e=[...this.running].filter(([,s])=>Date.now()/1e3+this.offsetS<s);clearTimeout(this.timer),e.length>0&&(this.timer=setTimeout(()=>this.
tell(),KA));let t=e.find(([s])=>s===this.me)?.[1]??0;t!==this.told.own&&this.notices.show("timeout",t?`You are timed out until ${Cm(t)}.`:"Your timeout is over.");let r=e.filter(([s])=>s!==this.me);this.
moderates?r.join()!==this.told.others&&this.notices.show("timeouts",...this.describe(r)):this.notices.drop("timeouts"),this.told={own:t,others:r.join()}}describe(e){if(e.length===0)return["No other me\
mber is timed out any more."];let t=e.slice(0,ik).flatMap(([r,s])=>[this.people.label(r),` is timed out until ${Cm(s)}. `]);return e.length>ik?[...t,`${De(e.length,"member")} are, in all.`]:t}async offer(e){
let t=await this.group.timeoutOf(e),r=document.createElement("select");r.append(...FA.map(i=>new Option(gi(i),String(i)))),t&&r.append(new Option("Lift it","0"));let s=t?` is timed out until ${Cm(t)}.`:
" will be able to read, but not to post anywhere in the group.",o=[P("div","",this.people.label(e),s),Mt("From now",r)];await Ct("Time out",o,"Save",()=>this.group.timeOut(e,Number(r.value)))}};function Cm(n){
return jA.format(n*1e3)}var ak=20,qA=6e4,Si=class n{constructor(e,t,r,s){this.client=e;this.homeUrl=t;this.list=r;this.shown=s;n.current?.closed.abort(),n.current?.inbox?.close(),n.current=this,r.replaceChildren();for(let o of Wr())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;askNow=()=>{};addLink({id:e,name:t},...r){let s=P("a","",P(
"span","unseen","Return to "),de(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(P("li","",s,...r))}async lookBack(e){let t=await vr.open(this.client,e.id);if((await t.group.snapshot()).
streams.length===0)return;await t.setEnd(null);let r=t.group.lost().length>0;this.addLink(e,` You are a member again.${r?" The server has lost commits of yours.":""}`)}async start(){let e=Wr().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,ak))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>vr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
ak:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),!o.aborted&&(this.restart(),this.keepAsking(
s))}async keepAsking(e){for(;!this.closed.signal.aborted;){let t=new Promise(r=>{this.askNow=r});for(let r of e)this.closed.signal.aborted||this.inbox&&this.groups.includes(r)||(await r.snapshot().catch(
()=>{}),this.drawLoss(r));await Promise.race([t,new Promise(r=>setTimeout(r,qA))])}}drawLoss(e){let t=this.links.get(e.id);t&&!t.nextSibling&&(e.chain?.current.loss??0)!==Au(e)&&t.after(P("small","los\
s"," has gone on from a copy"))}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:r,nextHopProtocol:s})=>r.startsWith(this.
homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.
client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:r,stream:s,count:o}of this.inbox??[]){let i=(t.get(r)??0)-(e.get(s)??0)+(o??0);t.set(r,i),e.set(s,o??0);let[a,c]=[this.links.get(
r),this.groups.find(({id:l})=>l===r)];c&&this.drawLoss(c),a?ku(a,i):this.shown?.setUnread(s,o??0)}}};var $A=100,Xu=class{constructor(e,t,r,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];[this.group,this.toldLoss]=[o,Au(o)],this.people=new $u(o,c=>this.notices.show(c,this.people.label(
c)," has replaced their key.")),this.actions=new Bu(o,c=>this.select(c)),this.channels=new Nu(o,c=>this.select(c),()=>this.takeChannels()),this.timeouts=new zu(o,i,this.people,this.notices),this.selected=
o.id,this.context={me:i,checks:s,people:this.people,purges:new Gu(o.id),serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c),timeOut:c=>{this.timeouts.offer(c)}},this.composer=new Hu(
i,o.id,(c,l)=>this.send(c,l)),this.liveness=new Uu(s,()=>r.register(t)),this.pending=new qu(i,o,this.context.purges,{stream:c=>{let l=this.streams.get(c);return l&&{timeline:l.timeline,slowS:l.state.settings.
rules.slow_s}},nameOf:c=>this.nameOf(c),hasChannel:c=>this.channels.rows.has(c),setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(c)};this.unread=new Si(t,r.home.
web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Du;group;context;actions;channels;composer;pending;timeouts;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;toldLoss;async follow(e){
ee("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let r=new Ku(this.group,this.people),s=new bi(this.group,()=>this.kept.save(),o=>this.people.label(o));ee("notice").after(r.root,s.root),this.group.
outbox.onChange(()=>s.draw()),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.
isFollowing&&this.showUnread()});try{for await(let o of e)this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),r.handle(o),o.kind==="Snapshot"&&s.draw(),this.kept.name=this.
streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Su()}finally{this.liveness.end()}if(this.composer.close(),this.channels.take(),r.root.remove(),s.draw(),s.hasJoin&&
!this.isBanned)return this.notices.show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.
id,this.isBanned?"You have been banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:r}=this;switch(e.kind){case"Snapshot":r.chain&&t.showChain(r.chain,r),
t.showSnapshot(e.snapshot),this.tellLoss();for(let s of e.snapshot.streams)this.open(s);this.drawAll();for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showe\
d you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream),this.selected!==r.id&&e.stream===r.id&&this.draw(this.selected);break;case"CaughtUp":for(let s of this.streams.values())
this.settle(s);if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(
e.stream);break;case"Handoff":{t.showChain(e.chain,r);let s=Qb(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}}}takeChannels(){this.drawAll(),z(this.selected)&&ck(),this.drawActions(),
this.pending.saw([]),[...this.group.followed].some(e=>this.channels.rows.has(e)&&!this.streams.has(e))&&this.liveness.reconnect()}settle({timeline:e,state:{head:t,numbering:r,tip:s}}){let o=r.position(
t.position+1n);e.settle(o),z(t.stream)&&o<=e.member.floor&&this.unread.markRead({stream:t.stream,position:r.position(t.position),header:s})}tellLoss(){let[e,t]=[Fu(this.group.chain),this.group.chain?.
current.loss??0];t!==this.toldLoss&&(this.toldLoss=t,e!==null&&this.notices.show("handoff",ju(e)),xm(this.group),this.unread.askNow())}open({state:e,member:t,storedMember:r,numbering:s}){let o=e.head.
stream,i=this.streams.get(o),a=i?.state.numbering??s,c=s.continues(a)?null:a.parting(s);if(o===this.group.id&&(this.people.holdTo(e.edits),c!==null&&this.people.refresh(),this.people.setRow(this.context.
me,t),this.channels.follow(e)),i?.timeline.member.joined===t.joined){this.setState(i,e),c!==null&&i.timeline.keepOnly(s,c);return}i?.timeline.root.remove(),this.notices.drop(o),o===this.selected&&br();
let l=async p=>{let{page:m}=await this.group.read(o,{kind:"MessagesBefore",start:0n,end:p,count:$A});return this.noteVerified(m),m.filter((g,w)=>w===0||!g.isSkippable)},f=async p=>(await this.group.read(
o,{kind:"From",start:p,count:1})).page[0],u=new Vu(t,r.floor,this.context,l,f,p=>this.markRead(p));u.root.hidden=o!==this.selected,ee("timelines").append(u.root);let h=new Wu(this.group,o,this.people,
this.context.me,e.edits,()=>this.drawMembers()),d=i?.button??this.addButton(o);this.streams.set(o,{timeline:u,roster:h,button:d,state:e,openedAt:s.position(e.head.position+1n)}),o===this.selected&&this.
loadMembers(),this.drawMembers()}addButton(e){if(z(e))return this.channels.buttonOf(e);let t=new vi(e===this.group.id?"wide":"circle",()=>this.select(e));return ee("streams").append(t.root),t}nameOf(e){
return z(e)?this.channels.nameOf(e):this.streams.get(e)?.state.settings.name}membersOf(e){return this.streams.get(z(e)?this.group.id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(
e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),this.streams.delete(e),z(e)?this.drawAll():(t.button.root.remove(),this.notices.show(e,"You are no longer in ",de(t.state.settings.
name),".")),this.drawMembers())}setState(e,t){let r=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),r&&e===this.membersOf(this.selected)&&this.drawMembers(),
t.head.stream===this.group.id&&(this.channels.follow(t),this.followTimeouts()),(t.head.stream===this.group.id||e===this.membersOf(this.selected))&&e.roster.follow(t)}add({stream:e,state:t,end:r,...s}){
let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),
this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,r),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="\
Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.nameOf(this.selected);t!==void 0&&(document.title=`${e?"\u25CF ":""}${Nn(t)} \xB7 Guildhall`)}showUnread(){
let e=this.streams.get(this.selected);if(!e)return;let{timeline:t,openedAt:r}=e,s=this.group.markers.find(({stream:o})=>this.selected.startsWith(o))?.next??0n;z(this.selected)?s>0n?t.showUnread(s>t.member.
floor?s:t.member.floor):t.showUnread(r):t.showUnread(s>t.member.joined?s:t.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.markRead(e),this.
kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${De(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.setOpen(
e),z(e)&&this.group.followChannel(e),this.liveness.isFollowing&&br(),this.composer.show(e);for(let[t,{timeline:r}]of this.streams)r.root.hidden=t!==e;this.showUnread(),this.loadMembers(),this.drawMembers(),
this.drawAll(),ck()}drawMembers(){let e=this.membersOf(this.selected);ee("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}roleIn(e){let t=this.membersOf(
e);return t?.roster.roleOf(this.context.me)??t?.timeline.member.role}followTimeouts(){let e=this.streams.get(this.group.id);e&&this.timeouts.follow(e.state,this.roleIn(this.group.id)!=="Member")}drawActions(){
let e=t=>{let[r,s]=[this.streams.get(t),this.roleIn(t)];return r&&s&&{id:t,settings:r.state.settings,role:s,channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected)),this.
followTimeouts()}unreadIn(e){return e===this.selected&&this.lastRead?.stream===e&&this.streams.get(e)?.timeline.isFollowing?0:this.counts.get(e)??0}drawAll(){this.channels.draw(this.selected,e=>this.unreadIn(
e));for(let e of new Set([...this.streams.keys(),this.selected]))this.draw(e)}draw(e){let[t,r,s]=[this.streams.get(e),this.membersOf(e),this.nameOf(e)??""];if(t?.button.draw(s,this.unreadIn(e),e===this.
selected),e!==this.selected||!r)return;let[o,i]=[t?.state.settings.topic,this.channels.rows.get(e)],a=i?.is_archived?"Archived channel":"Channel",c=e===this.group.id?"Group":z(e)?a:"Circle",l=i?this.group.
followed.has(e)?"Opening\u2026":"Not followed":"Not in the group's list";this.drawTitle(),ee("title").replaceChildren(de(s)),ee("topic").replaceChildren(...o?[de(o)]:[]),ee("subtitle").replaceChildren(
this.streams.get(this.group.id)?.state.settings.rules.locked?"Locked down \xB7 ":"",`${c} of ${De(r.state.members,"member")}`,t?"":` \xB7 ${l}`,...o?[" \xB7 ",de(o)]:[])}send(e,t){if(!this.membersOf(e))
throw new N("NoAccess");z(e)&&this.group.followChannel(e),this.liveness.checkHistory(),this.pending.send(e,t)}};function ck(){document.querySelector('nav [aria-current="true"]')?.scrollIntoView({block:"\
nearest",inline:"nearest"})}function lk(n){return Object.assign(P("input",""),{type:"checkbox",checked:n})}var WA={replaced:"Your key is replaced, and your invites have ended. Restore each device that you still have.",partial:"Y\
our home may not list all your groups. Open any that is missing by an invite."},Yu=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),addEventListener("stor\
age",({key:t})=>t===ks&&this.remind()),this.remind(),this.news&&wi({news:void 0})}account;news=wn().news;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=wn();ee("key-n\
ews").replaceChildren(...this.told()),ee("reminder").replaceChildren(...this.told(),...e?[this.warning(e)]:this.reminder())}told(){let e=()=>{this.news=void 0,this.remind()};return this.news?[bs(WA[this.
news]," ",Ue("link",e,"OK"))]:[]}warning({groups:e,isInDoubt:t}){let r=e.flatMap(({name:o})=>["Your earlier key may still work in ",de(o),". "]);return bs(...r,t?"Your home could not show that it list\
s all your groups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",Ue("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[Ut().certificate!==
null,Cu()!==void 0],r=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Ue("link",()=>this.open(),e?
"Save your recovery phrase":"Add a recovery phrase");return e&&!t?[]:[bs(r," ",s)]}open(){let e=Cu();e?this.showWords(e):Ut().certificate?this.replace():this.add()}add(){Ct("Add a recovery phrase",["T\
welve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){
let t=P("ol","",...e.split(" ").map(s=>P("li","",s)));t.translate=!1;let r=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Ct("Your recovery phrase",[r,t],"I have \
written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Ue("link",()=>this.open(),"Show the words again")];this.show("Check your c\
opy",t,"Check",async r=>{await this.account.confirmSaved(r)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Ue("l\
ink",()=>this.restore(),"Replaced it on another device? Restore this one"),[{unfinished:r,gone:s=[]},o]=[wn(),lk(!1)],i=r?.isInDoubt?[Mt("This page lists all my groups",o)]:[],a=[...r?.groups??[],...s].
map(f=>({...f,box:lk(s.includes(f))})),c=a.map(({name:f,box:u})=>P("label","",P("span","",de(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your k\
ey",[e,t,...i,...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase bri\
ngs back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,r,s){let o={rows:3,required:!0,spellcheck:!1,
autocomplete:"off",autocapitalize:"off"},i=Object.assign(P("textarea",""),o);Ct(e,[...t,Mt("Recovery phrase",i)],r,()=>s(i.value).finally(()=>this.remind()))}};function Im(){let n=Object.assign(P("textarea",""),{value:Ut().public,readOnly:!0,rows:3});return n.addEventListener("focus",()=>n.select()),Mt("Your public key, which is no secret",n)}function _m(n,e,t){
let[r,s]=[Ut().public,yi()||"You"],o=P("strong","",de(s));o.dataset.key=r;let i=P("small","",Hn(r)," on ",de(n.name));ee("me").replaceChildren(bu(r,s),P("span","",o,i)),ee("me").hidden=!1,ee("me").onclick=
()=>{if(!t)return e.open();let a=mi(Object.assign(P("input",""),{value:o.textContent}),S.labelBytes),c=[Mt("Your name in this group",a),Im(),Ue("link",()=>e.open(),"Your key")];Ct("Your account",c,"Sa\
ve",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Xa(a.value.trim()),o.replaceChildren(de(a.value.trim()))})}}var fk=(n,e)=>n.replace(/\/+$/,"")===e.replace(/\/+$/,""),Bm=class extends vs{constructor(t){super();this.web=t}web;addresses(t){return super.addresses(t).filter(r=>fk(r,this.web))}},Ju=class{constructor(e,t){
this.account=e;this.hasAccount=t}account;hasAccount;asking=new AbortController;async show(e){this.stop();let[{signal:t},r,{web:s}]=[this.asking,ee("preview"),this.account.home];if(r.replaceChildren(),
!e)return;let o=Yo({...e,web:e.web??s});if(this.hasAccount)return void await this.ask(this.account.client(),o,t);let i=l=>new xs({key:e.pass?Ut():new et,transport:l});if(fk(e.web??s,s)&&await this.ask(
i(new Bm(s)),o,t)||!e.web)return;let c=async()=>{r.replaceChildren(P("small","","Asking\u2026"));let l=await this.ask(i(new vs),o,t);t.aborted||r.querySelector("h2")||r.replaceChildren(P("small","",l?
"This link shows nothing.":"Its server cannot be reached."))};r.append(Ue("",c,"Look at the group first"),P("small",""," Its server will see your network address."))}stop(){this.asking.abort(),this.asking=
new AbortController}async ask(e,t,r){try{let{name:s,topic:o,members:i}=await e.preview(t,r);return r.aborted||ee("preview").replaceChildren(P("h2","",de(s)),o&&P("p","",de(o)),P("small","",De(i,"membe\
r"))),!0}catch(s){return!r.aborted&&s instanceof N&&s.refusal!=="NoPreview"&&We(s),r.aborted||s instanceof N}}};var uk={mode:"Messages",screen:Tm,newestFirst:!0},GA=1500,kr=new Eu;async function VA(){let n=await fetch("v1/server").catch(()=>null);if(n?.status===404)throw new Error("this copy of the page names n\
o home: it lacks the file v1/server");let e=n?.ok&&await n.json().catch(()=>null);if(!e)throw new se([]);return{...e,web:e.web??new URL(".",location.href).href}}async function pk(n,e,t,r){let s=n.client(
yi()),o=await vr.open(s,t,r),{group:i}=o;i.clearCursors(),kr.set("invite","passed",Hn(t),r?" from your invite":" from your last visit");let a=async()=>(kr.set("chain","running","Asking your home"),await n.
registerUnlessSilent(s).catch(async f=>{if(!Sm(f)||!await zA(n,s))throw f}),kr.set("snapshot","running",r?"Joining":"Resuming"),(r?i.join(r,uk):i.resume(uk)).finally(()=>i.chain&&kr.showChain(i.chain,
i))),c=setTimeout(()=>ee("opening").replaceChildren("This group has not answered yet. The page keeps trying.",...hk(i)),GA);try{let l=await nn(a,f=>We(f instanceof Yt?f:"this group cannot be reached. \
The page keeps trying",...hk(i))).finally(()=>clearTimeout(c));br(),Kb(),o.name=l.snapshot.streams[0]?.state.settings.name,yi()||Xa(l.snapshot.streams[0]?.member.profile.name??""),await o.setEnd(null),
n.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,_m(n.home,e,i),await new Xu(o,s,n,kr).follow(l)}catch(l){if(n.isReplacing)return;if(l instanceof ze&&await o.save(),
r||!(l instanceof N&&l.refusal==="NoAccess"))throw l;if(o.end==="banned")throw new N("Banned");let[f,u]=[new bi(i,()=>o.save()),Fu(i.chain)];throw f.hasJoin&&u?new Zu(f,u):(await o.setEnd("out"),l)}}var Zu=class extends N{constructor(t,r){
super("NoAccess");this.lost=t;this.copied=r}lost;copied;show(){this.lost.draw(),We("you are not a member here",` ${ju(this.copied)}`),ee("groups").before(this.lost.root)}};function hk({outbox:n}){let e=n.
items().flatMap(({status:t,content:r})=>t==="Waiting"&&r?[r]:[]);return e.length>0?[" Waiting to be sent: ",...Lm(e)]:[]}function zA(n,e){let t=Object.assign(P("input",""),{required:!0,autocomplete:"o\
ff",autocapitalize:"off",spellcheck:!1}),r=P("div","",de(n.home.name)," takes new users only with a token from its operator.");return Ct("You need a token",[r,Mt("Registration token",t)],"Register",()=>n.
register(e,t.value.trim()))}function mk(n){kr.failRunning(),ee("hall").hidden||kr.set("tail","failed","Stopped"),We(n)}function dk(n,e,t){let r=ee("invite"),s=mi(ee("name"),S.labelBytes),o=ee("join-bu\
tton");ee("welcome").hidden=!1,ee("public-key").append(Im()),s.value=yi();let i=Wr().filter(({end:f})=>!f);new Si(n.client(),n.home.web,ee("groups")).start();let a=new Ju(n,Wr().length>0);i.length>0&&
(ee("greeting").textContent="Welcome back"),ee("join").addEventListener("submit",async f=>{f.preventDefault(),br(),a.stop(),o.disabled=!0;try{let u=Kn(r.value);Xa(s.value.trim()),await pk(n,e,u.group,
u)}catch(u){ee("invite-field").hidden=!1,mk(u)}o.disabled=!1});let c=()=>{let f=XA(r.value);s.disabled=i.some(({id:h})=>h===f?.group),ee("name-field").hidden=s.disabled;let u=f&&(f.pass?.proofs[0]?.stream??
f.invites[0]?.[0])===f.group;a.show(u&&!s.disabled?f:null)};if(r.addEventListener("input",()=>{br(),c()}),!t)return;if(/^[0-9a-f]{64}$/.test(t))throw new Error("this browser does not know that group. \
Restore from your phrase, or join by an invite");kr.set("invite","running");let l=Kn(t);kr.set("invite","passed",Hn(l.group)," from your invite"),r.value=t,c(),ee("invite-field").hidden=!0,ee("greetin\
g").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function XA(n){try{return Kn(n)}catch{return null}}function YA(){return location.hash.slice(1).replace(
/%([0-9a-f]{2})/gi,(n,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function JA(){if(top!==self)throw new Error("this page does not run inside another");addEventListener("hashchange",()=>location.
reload()),addEventListener("unhandledrejection",({reason:r})=>We(r)),Ab(),await Hb(),await $b(),Gb();let n=new Tu(await nn(VA,()=>We("this site cannot be reached. The page keeps trying")));br();let[e,
t]=[new Yu(n),YA()];if(_m(n.home,e),!Ss(t))return dk(n,e,t);try{await pk(n,e,t,null)}catch(r){if(!(r instanceof N&&ee("hall").hidden))throw r;kr.set("snapshot","waiting","Refused"),r instanceof Zu?r.show():
We(r),dk(n,e,"")}}JA().catch(mk);
/*! Bundled license information:

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
