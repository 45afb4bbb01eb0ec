var cm=r=>r/2**32|0,fm=r=>r>>>0;function Al(r,e,t,n){let s=cm(t),o=fm(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function xo(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var bo=r=>r?`"${r}" `:"";function dr(r,e=""){if(typeof r!="number")throw new TypeError(bo(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(bo(e)+"expected integer >= 0, got "+r);return r}function Ml(r,e=""){if(typeof r!="boolean")throw new TypeError(bo(e)+"expected boolean, got type="+typeof r);return r}function Lt(r,e,t=""){if(xo(r)&&(e===void 0||r.length===e))return r;e!==void 0&&dr(
e,"length");let n=xo(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=bo(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function oc(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Rl(r,e){Lt(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function vo(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function ic(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Tl=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",lm=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function qe(r){if(Lt(r),Tl)return r.toHex();
let e=[],t="";for(let n of r)e.push(lm[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Ol(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function He(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Tl)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Ol(r.charCodeAt(o)),a=Ol(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Mt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];Lt(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function ac(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function um(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function cc(r,e){return um((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Rn(r=32){dr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var fc=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ds=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){dr(e,"blockLen"),dr(t,"outputLen"),dr(n,"padOffset"),Ml(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=ic(this.buffer)}update(e){oc(this),Lt(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=ic(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
oc(this),Rl(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Al(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function lc(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var uc=lc(new Uint32Array(8),Math.sqrt,-1516613119);var hc=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var _l=lc(new Int32Array(64),Math.cbrt,-366505483),ko=new Int32Array(new ArrayBuffer(64)),dc=!1;function Il(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var hm=new Int32Array(8);function Cl(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+_l[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let w=h+1&15,p=e[w];if(h>=16){let b=e[w+1&15],y=e[w+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[w+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[w]=p}l=((f+_l[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function dm(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Cl(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Il(i,a,o[a>>>2]);return i}function pm(r,e,t,n){let s=!dc,o=s?ko:new Int32Array(16),i=s?hm:new Int32Array(8);s&&(dc=!0);try{return dm(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(dc=!1)}}function mm(r,e){let t=r.outputLen;return ac(r,119,(n,s)=>pm(n,s,e,t))}var mc=class extends ds{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)ko[n]=e.getInt32(t,!1);Cl(this.S,ko)}roundClean(){for(let e=0;e<16;e++)ko[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},wc=class extends mc{constructor(){super(
32,uc)}};var Ll=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),Eo=new Uint32Array(16),So=new Uint32Array(16),wm=new Int32Array(16),pc=!1;function Hl(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,w=r[12]|0,p=r[13]|0,b=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let M=k&15;if(k>=16){let O=e[M+1&15],I=t[M+1&
15],C=e[M+14&15],W=t[M+14&15],J=O>>>1^I<<31^O>>>8^I<<24^O>>>7,ne=O<<31^I>>>1^O<<24^I>>>8^O<<25^I>>>7,re=C>>>19^W<<13^C<<3^W>>>29^C>>>6,ve=C<<13^W>>>19^C>>>29^W<<3^C<<26^W>>>6,Ie=t[M+9&15]+t[M]+(ne>>>0)+
(ve>>>0);e[M]=e[M+9&15]+e[M]+J+re+(Ie/2**32|0),t[M]=Ie}let v=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,P=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,H=(y>>>0)+Ll[2*k+1]+t[M]+((p^h&(m^p))>>>0)+(P>>>0),X=b+Ll[2*k]+
e[M]+(w^u&(d^w))+v,K=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,z=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Y=n&o^a&(n^o),Z=s&i^c&(s^i);b=w,y=p,w=d,p=m,d=u,m=h;let $=(l>>>0)+H;u=f+X+($/2**32|0)|0,h=$|0,f=a,l=c,a=o,
c=i,o=n,i=s;let V=H+(z>>>0)+(Z>>>0);n=X+K+Y+(V/2**32|0)|0,s=V|0}let x=(r[1]>>>0)+(s>>>0);r[0]+=n+(x/2**32|0),r[1]=x,x=(r[3]>>>0)+(i>>>0),r[2]+=o+(x/2**32|0),r[3]=x,x=(r[5]>>>0)+(c>>>0),r[4]+=a+(x/2**32|
0),r[5]=x,x=(r[7]>>>0)+(l>>>0),r[6]+=f+(x/2**32|0),r[7]=x,x=(r[9]>>>0)+(h>>>0),r[8]+=u+(x/2**32|0),r[9]=x,x=(r[11]>>>0)+(m>>>0),r[10]+=d+(x/2**32|0),r[11]=x,x=(r[13]>>>0)+(p>>>0),r[12]+=w+(x/2**32|0),
r[13]=x,x=(r[15]>>>0)+(y>>>0),r[14]+=b+(x/2**32|0),r[15]=x}function Bl(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-8*s;return n}
function gm(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=Bl(r,e,f+l*8),i[l]=Bl(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),Hl(s,o,i)}let c=new Uint8Array(n);for(let f=0;f<
n;f+=4)Il(c,f,s[f>>>2]);return c}function ym(r,e,t,n){let s=!pc,o=s?wm:new Int32Array(16),i=s?Eo:new Uint32Array(16),a=s?So:new Uint32Array(16);s&&(pc=!0);try{return gm(r,e,t,n,o,i,a)}finally{vo(o,i,a),
s&&(pc=!1)}}function xm(r,e){let t=r.outputLen;return ac(r,239,(n,s)=>ym(n,s,e,t))}var gc=class extends ds{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Eo[n]=e.getUint32(t),So[n]=e.getUint32(t+4);Hl(this.S,Eo,So)}roundClean(){vo(Eo,So)}destroy(){
this.destroyed=!0,vo(this.buffer,this.S)}},yc=class extends gc{constructor(){super(64,hc)}};var Ao=mm(cc(()=>new wc,fc(1)),uc);var xc=xm(cc(()=>new yc,fc(3)),hc);var _e=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function g(r,e){if(!r)throw new _e(e)}var Oo=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),Nl=Float64Array.from({length:128},(r,e)=>Oo.includes(e)?Oo.indexOf(e):Number.NaN),bm=54e4,Bt=class{bytes;offset=0;items=0;constructor(e){this.bytes=
e}count(e){let t=this.length(e);return this.items+=t,g(this.items<=bm+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return g(e<=this.left,"Malformed"),this.
offset+=e,this.offset-e}take(e){return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(Oo[s>>4],Oo[s&15])}return String.
fromCharCode(...t)}number(e){let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**
n,s<128)return g((s>0||n===0)&&t<=e&&t<=this.left,"Malformed"),t}throw new _e("Malformed")}},ps=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*
(this.size+e));t.set(this.buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){for(let t=this.grow(e.length/2),n=0;n<e.length;t++,n+=2){let s=16*
Nl[e.charCodeAt(n)]+Nl[e.charCodeAt(n+1)];if(Number.isNaN(s))throw new RangeError("expected lower-case hexadecimal digits");this.buffer[t]=s}}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(
`${t} does not fit in ${e} bytes`);for(let n=this.grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){
return this.buffer.subarray(0,this.size)}};function ce(r,e){let t=new ps;return r.write(t,e),t.finish()}function Ze(r,e){let t=new Bt(e),n=r.read(t);return g(t.left===0,"Malformed"),n}function Ul(r,e){let t=new Bt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);g(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Pl(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var ft=Pl(1),L=Pl(4),U={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function kt(...r){
return{read(e){let t=r[e.number(1)];return g(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Ve=kt(
!1,!0),st={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},vm=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),km=new TextEncoder;function Rr(r){return km.encode(r)}
var Te={read(r){try{return vm.decode(r.take(r.length()))}catch{throw new _e("Malformed")}},write:(r,e)=>st.write(r,Rr(e))};function Tn(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function N(r){return{read:e=>Ve.read(e)?r.read(e):null,write(e,t){Ve.write(e,t!==null),t!==null&&r.write(e,t)}}}function T(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function me(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Dl(r,e){let t=T(me(Te,r),e),n=([s])=>qe(ce(Te,s));return{read(s){let o=t.read(s),i=o.map(n);return g(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function R(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Mo(r,e){return{read:t=>({...r.read(t),...e.read(t)}),write(t,n){r.write(t,n),e.write(t,n)}}}function Ro(r,e){let[t,n]=[kt(0,1,2),N(r)];return{read(s){let o=t.
read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function To(r,e,t){return{read:n=>e(r.read(n)),
write:(n,s)=>r.write(n,t(s))}}var Qr={value:kt()};function ge(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:R(s)})),t=kt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,...o.read(
n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var _n=3,Tr=1,Fl=2,lt=3,Qt=1,ms=4,S=Tn(32),_=Tn(32),De=Tn(64),Je=Tn(16),$e="00".repeat(32);function oe(r){return R({value:r,signature:De})}var bc=kt("Member","Moderator","Owner"),ws=kt("SinceJoin","Fu\
ll"),Lo=R({name:Te,home:N(_)}),vc=ge({Salt:{value:Je},Hash:{value:S}}),_o=R({position:U,cover:vc}),kc=Tn(16),Em=ge({Homeless:{},Home:{home:_},Demoted:{home:N(_),demoted:U},Named:{home:N(_),demoted:N(U),
naming:_o},Keyed:{home:N(_),demoted:N(U),naming:N(_o),recovery:kc,number:L}}),_r=To(R({role:bc,joined:U,joined_at:L,floor:U,name:Te,end:Em}),({name:r,end:e,...t})=>{let{home:n,demoted:s,naming:o}={home:null,
demoted:null,naming:null,...e},i=e.kind==="Keyed"?{recovery:e.recovery,number:e.number}:{recovery:null,number:0};return{...t,profile:{name:r,home:n},demoted:s,naming:o,keys:i}},({profile:{name:r,home:e},
demoted:t,naming:n,keys:{recovery:s,number:o},...i})=>s?{...i,name:r,end:{kind:"Keyed",home:e,demoted:t,naming:n,recovery:s,number:o}}:{...i,name:r,end:n?{kind:"Named",home:e,demoted:t,naming:n}:t===null?
e===null?{kind:"Homeless"}:{kind:"Home",home:e}:{kind:"Demoted",home:e,demoted:t}}),jl=R({expires:L,uses:N(L)}),Sm=R({maker:_,position:U,use:ge({Link:{},Offer:{},Gated:{gate:R({is_paused:Ve,per_minute:N(
L)})}})}),Bo=To(R({expires:L,end:Ro(L,Sm)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.
gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,
t?{...t,use:o}:void 0]}}),Ec=R({user:_,time:L}),Am=R({read_only:Ve,slow_s:L,no_circles:Ve,guarded:Ve,heir:N(_),closed:Ve}),Sc={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Io=To(
R({name:Te,topic:Te,full_since:N(U),retention_s:N(L),keys_open:Ve,keys:Dl(st,128),end:Ro(U,Ro(Ec,R({losses:T(U,1024),namings:me(N(_o),N(_o)),rules:Am})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===
void 0?Tr:e[1]===void 0?Fl:lt,closed:e?.[0]??null,losses:e?.[1]?.losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??Sc}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{
let a=[t,e>Fl?{losses:n,namings:s,rules:o}:void 0];return{...i,end:[r,e>Tr?a:void 0]}}),en=R({settings:S,roster:S,members:U,bans:S,invites:S}),gs=ge({Settings:{value:S},Roster:{root:S,members:U},Bans:{
value:S},Invites:{value:S}});function ys(r){return ge({Empty:{},Leaf:{key:_,value:r},Branch:{},Pruned:{value:S}})}var Ln=R({version:ft,owner:_,server:_,salt:Je}),Bn=R({version:ft,group:S,previous:S,tenure:L,server:_}),Co=R({order:oe(Bn),key:_}),In=R({version:ft,group:S,previous:S,owner:_}),Om=R({shared:L,records:st,
owner:_,owner_key:_,has_standing_order:Ve}),xs=R({version:ft,group:S,after:S,server:_,overrules:N(Om)}),Ac=R({version:ft,group:S,previous:S,tenure:L,server:_,key:_,number:L,copied:L,order:N(oe(xs)),entrustment:N(
De)}),Mm=ge({StandingOrder:{value:Ve},Standby:{value:N(_)},OwnerKey:{value:_}}),Lr=R({version:ft,group:S,previous:S,change:Mm}),pt=ge({Genesis:{charter:oe(Ln),key:_,signature:De},Handoff:{succession:oe(
Co),release:De},Owner:{change:oe(In),witness:De},Loss:{value:Ac,signature:De},Amendment:{amendment:oe(Lr),consent:N(De),witness:De}}),Ke=R({server:_,addresses:T(Te,8)}),Ho=R({hint:Ke,serial:U,name:Te,
web:N(Te)}),ql=ge({Card:{value:oe(Ho)},Hint:{value:Ke}}),$t=R({skipped:L,records:T(pt),card:N(oe(Ho))});var It=R({recovery:_,appointment:De,number:L,key:_,signature:De}),$l=ge({First:{},Appointing:{value:kc},Certified:{value:It}}),Oc=ge({First:{value:S},Group:{id:S,hints:T(Ke)},Handle:{value:Te}}),Mc=R(
{number:N(L),bytes:st}),Rc=R({user:_,certificate:It,notes:T(Mc),groups:T(S)}),No=R({home:_,vault:Rc}),Uo=R({home:_,recovery:_}),Po=R({user:_,home:_,handle:Te});var Rm=ge({ReadOnly:{value:Ve},SlowS:{value:L},NoCircles:{value:Ve},Guarded:{value:Ve},Heir:{value:N(_)},Closed:{value:Ve}}),Tm=ge({Name:{value:Te},Topic:{value:Te},History:{value:ws},RetentionS:{value:N(
L)},KeysOpen:{value:Ve},Key:{name:Te,value:N(st)},Rule:{value:Rm}}),Do=ge({Message:{content_type:Te,body:st},Create:{name:Te,history:ws,profile:Lo},Join:{invite:_,proof:De,profile:Lo},Add:{user:_},Leave:{},
Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{user:_,role:bc},SetProfile:{value:Lo},Set:{value:Tm},Invite:{key:_,terms:jl},Revoke:{key:_},Retract:{position:U,salt_hash:S},Purge:{ranges:T(R({start:U,
end:U}))},PassOwnership:{user:_,record:N(oe(In))},Removal:{user:_},Expire:{before:U,retention_s:L},Seal:{position:U,previous:S,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},
Close:{value:Ec},Home:{home:_,contacts:T(ql,4)},SetName:{value:Te},SetHome:{value:N(_)},Loss:{tenure:L,first_lost:U,owner:N(R({user:_,is_admitted:Ve}))},Certify:{user:_,certificate:It},PauseInvite:{key:_,
is_paused:Ve},RateInvite:{key:_,per_minute:N(L)},Standby:{value:N(Ke)}}),Kl=R({turn:N(L),covers:T(N(vc),2),signer:$l}),bs={turn:null,covers:[],signer:{kind:"First"}},zl=R({version:ft,author:_,salt:Je,
deadline:L,content:Do}),Tc={read(r){let e=zl.read(r);return{...e,annex:e.version<lt?bs:Kl.read(r)}},write(r,e){zl.write(r,e),e.version>=lt&&Kl.write(r,e.annex)}},tn=Mo(Tc,R({signature:De})),Ct=R({stream:S,
entry:tn}),_m=kt("Message","Purge","State","Seal"),Vl=ge({Full:{time:L,entry:tn,changes:T(gs)},Withheld:{time:L,author:S,entry:S,purge:U},Stripped:{time:L,entry:tn,changes:T(gs),purge:U}}),pr=R({stream:S,
position:U,previous:S,tree:S,tenure:L,time:L,class:_m,messages:U,state:S,author:S,entry:S}),Br=R({stream:S,position:U,id:S}),Wl=R({position:U,previous:S,peaks:T(S),roots:en,messages:U,tenure:L,time:L});var Gl=kt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),Lm={read(r){let e=Gl.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:L.read(r)}:e},write(r,e){Gl.write(r,Ir(e)),typeof e!="string"&&L.write(r,e.value)}};function Ir(r){return typeof r=="string"?r:r.
kind}function jo(r){return Lc(r,"WrongTurn")}function Lc(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var Bm=R({circle:S,name:Te,maker:_,expires:L}),Im=ge(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:L},TargetBehind:{value:L}}),Cm=ge({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:ft},NoRoom:{},Clocks:{value:Im}}),Bc=ge({Committed:{
value:pr},Joined:{},Refused:{value:Lm},Handoff:{value:Cm},Pages:{value:S},Offers:{value:T(Bm,256)},Homes:{homes:T(Ke,3),last:S},Attempt:{value:U},Seal:{value:N(tn)},Among:{index:L,siblings:T(S,11)},Returns:{
value:T(me(S,U),2048)},Own:{value:T(me(U,S),1024)}}),er=R({group:S,tenure:L,time:L,request:N(S),heads:T(Br,2048),verdicts:T(Bc,258)}),_c=R({opening:Wl,slots:st,closing:T(S)}),Ic=R({positions:R({start:U,
end:U}),subtrees:T(S,106),last:ge({Id:{value:S},Header:{value:pr}}),changes:T(gs,4)}),Hm=R({span:_c,skips:st,purges:T(_c)}),rn=2048,Fo=524288,Nm=R({head:N(R({header:pr,peaks:T(S),roots:en})),settings:Io,
membership:T(ys(_r),Fo),seal:N(_c),known:N(R({header:pr,peaks:T(S),closing:T(S)})),page:N(Hm),warrants:T(tn)}),Um=ge({Roster:{value:T(ys(_r),Fo)},Bans:{value:T(ys(U),Fo)},Invites:{value:T(ys(Bo),Fo)}}),
Pm=ge({Slots:{value:st},Skip:{value:Ic}}),Dm=ge({Busy:{retry_after_ms:L},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:Te},Stopped:{},Full:{}}),qo=R({server:_,
nonce:Je}),Fm=ge({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:qo},CutOff:{}}),$o=R({salt:Je,bytes:st}),mr=oe(er),Xl=ge({Chain:{value:$t},Verdicts:{value:mr},Snapshot:{statement:mr,streams:T(Nm,rn)},
Listing:{statement:mr,header:pr,roots:en,through:S,rows:Um},Tail:{statement:mr,steps:T(Pm,16384),warrants:T(tn)},Renew:{},Done:{},Problem:{value:Dm},Status:{value:Fm},Offers:{},Attested:{value:oe(qo)},
Parcel:{value:$o},Vouch:Qr,Branches:Qr,Vault:{value:Rc},Lag:{value:N(L)}}),jm=R({header:pr,peaks:T(S),start:U,before:T(S),ids:T(S,4096),closing:T(S)}),Cr=ge({Fork:{group:S,records:T(pt),first:mr,second:mr},
BeyondSeal:{group:S,records:T(pt),statement:mr,seal:Ct},Branches:{group:S,records:T(pt),first:pt,second:pt},OtherPast:{group:S,records:T(pt),first:mr,second:mr,past:jm}});var Ko=R({user:_,home:_,group:S,known:L,tenure:L,last:N(S),hints:T(Ke),certificate:N(It)}),Hc=R({user:_,home:_,handle:Te,certificate:N(It)}),Vo=R({group:S,tenure:L,record:N(S),nonce:Je,entries:T(Ct),home:N(
Ke),sealed:N(R({from:_,parcel:$o}))}),qm=ge({From:{start:U,count:L},Before:{end:U,count:L},MessagesFrom:{start:U,end:U,count:L},MessagesBefore:{start:U,end:U,count:L}}),Cc=R({stream:S,known:N(U),window:qm}),
$m=kt("Full","Messages","Heads"),Km=kt("Roster","Bans","Invites"),zm=ge({Open:{joins:T(Ct),wants:T(Cc),tail:N($m),home:N(Ke)},Read:{value:Cc},List:{stream:S,map:Km,from:S,rows:L},HandOff:{order:oe(Bn),
target:Ke,attempt:N(U)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:L},Own:{stream:S,from:U},Members:{want:Cc,users:T(_)}}),Wo=R({group:S,tenure:L,record:N(S),user:_,via:N(_),nonce:Je,expires:L,
operation:zm,certificate:N(It)}),Vm=ge({Submit:{value:Vo},Ask:{ask:oe(Wo),secret:Je}}),zo=R({server:_,group:S,chain:$t}),Wm=R({heads:T(Br),homes:T(Ke),statements:T(oe(er))}),Nc=R({server:_,group:S,records:T(
pt),attempt:U,terms:N(Wm)}),Uc=R({server:_,group:S,tenure:L,parcel:N($o)}),Yl=R({certificate:It,signature:De}),Zl=ge({Chain:{group:S,known:L,last:N(S)},Lookup:{value:oe(Ko)},Submit:{value:Vo},Ask:{value:oe(
Wo)},Register:{value:oe(Hc)},Found:{value:oe(Ln)},Witness:{group:S,chain:$t,statement:N(oe(er))},ViaHome:{lookup:oe(Ko),request:Vm,time_left_ms:L,chain:N($t)},Attest:{value:Je},Reached:{value:oe(qo)},
Endorse:{value:oe(zo)},Mandate:{value:oe(Nc)},Deliver:{value:oe(Uc)},Tell:Qr,Vouch:Qr,Declare:Qr,Reopen:{chain:$t,order:oe(xs),cosignature:N(Yl)},Amend:{value:oe(Lr)},Certify:{group:S,tenure:L,user:_,
certificate:It},Deposit:{value:oe(No)},Recall:{value:oe(Uo)},Unregister:{value:oe(Po)},Appoint:{amendment:oe(Lr),hint:Ke},Lag:{word:oe(zo),cosignature:N(Yl)}});var Go=1,Xo=16,Jl=R({witness:_,time:L,root:S}),Gm=R({witness:_,time:L,record:S,path:T(S,14),signature:De}),Ql=R({witnesses:T(_,Xo),held:N(me(L,U))}),eu=R({vouches:T(Gm,Xo),chain:N($t)});var Cn=globalThis.process?.getBuiltinModule?.("node:crypto");var vs=new ps;function Q(r,e){return t=>(vs.clear(),vs.number(1,r),e.write(vs,t),Cn?.hash?.("sha256",vs.finish())??qe(Ao(vs.finish())))}var ks=me(S,S),E={entry:Q(1,Mo(R({group:S,stream:S}),Tc)),signedEntry:Q(
2,me(S,De)),salt:Q(3,Je),author:Q(4,ks),commit:Q(5,pr),treeNode:Q(6,ks),treeRoot:Q(7,ks),mapPath:Q(8,_),mapLeaf:r=>Q(9,me(_,r)),mapBranch:Q(10,ks),settings:Q(11,Io),state:Q(12,en),circle:Q(13,S),admission:Q(
14,R({group:S,stream:S,user:_})),record:Q(15,pt),charter:Q(16,Ln),founding:Q(17,me(oe(Ln),_)),order:Q(18,Bn),succession:Q(19,Co),release:Q(20,oe(Co)),ownerChange:Q(21,In),card:Q(22,Ho),statement:Xm,flatStatement:Q(
23,er),ask:Q(24,Wo),submit:Q(25,Vo),parcelKey:Q(31,R({use:Te,shared:S,receiver:_,salt:Je})),lookup:Q(26,Ko),registration:Q(27,Hc),link:Q(28,st),witness:Q(30,oe(In)),nonce:Q(32,Je),pages:Q(33,T(N(R({start:U,
count:U,withheld:T(me(U,U)),skipped:T(me(U,U))})))),endorsement:Q(35,zo),mandate:Q(36,Nc),delivery:Q(37,Uc),head:Q(80,Br),heads:Q(81,R({group:S,tenure:L,time:L,request:N(S),root:S,verdicts:T(Bc)})),text:Q(
82,me(Je,Te)),appointment:Q(90,me(_,_)),certificate:Q(91,R({user:_,number:L,key:_})),recoverySeed:Q(92,Je),signingSeed:Q(93,me(Je,L)),sealingKey:Q(94,S),deposit:Q(95,No),recall:Q(96,Uo),unregistration:Q(
97,Po),vouch:Q(50,Jl),vouchLeaf:Q(51,S),vouchNode:Q(52,ks),lossOrder:Q(60,xs),loss:Q(61,Ac),amendment:Q(62,Lr),consent:Q(63,oe(Lr)),entrustment:Q(65,Bn),amendmentWitness:Q(64,me(oe(Lr),N(De)))};function Pc(r){
let e=[r.map(E.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[E.treeNode([n,o[s+1]??$e])]);return e}function Xm(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>
1)return E.heads({...r,root:Pc(e).at(-1)?.[0]??$e});if(!n||s?.kind!=="Among")return E.flatStatement(r);let o=(i,a,c)=>E.treeNode(s.index>>>c&1?[a,i]:[i,a]);return E.heads({...r,root:s.siblings.reduce(
o,E.head(n)),verdicts:t.slice(0,-1)})}function Yo(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Zo=r=>r?`"${r}" `:"";function Dc(r,e=""){if(typeof r!=
"boolean")throw new TypeError(Zo(e)+"expected boolean, got type="+typeof r);return r}function Jo(r,e=""){if(typeof r!="number")throw new TypeError(Zo(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(Zo(e)+"expected integer >= 0, got "+r);return r}function ut(r,e,t=""){if(Yo(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Jo(e,"length");let n=Yo(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Zo(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Es(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function Ss(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var tr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function ot(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function Ym(r){for(let e=0;e<r.length;e++)r[e]=ot(r[e]);return r}var As=tr?r=>r:Ym;function Hr(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function Qo(r,e){if(r=ut(r),e=ut(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Os(r,e,t=0){for(let n=t;n<r.length;n++)if(Yo(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Zm(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var ei=(r,e)=>{function t(n,...s){if(ut(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];ut(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=qc(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Os(s,!1,i),r.withAAD&&s[i]!==void 0&&ut(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");ut(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=Zm(f),ut(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(ut(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function Fc(r,e,t=!0){if(Jo(
r,"expectedLength"),Dc(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(ut(e,r,"output"),t&&!jc(e))throw new Error("invalid output, must be aligned");return e}function jc(r){return r.byteOffset%4===0}function qc(r){ut(r);let e=new Uint8Array(r.length);return e.set(r),e}var ti=16,Jm=512,Qm=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),fe=new Int32Array(1024),le=new Int32Array(1024),
ue=new Int32Array(1024),he=new Int32Array(1024),de=new Int32Array(4),Rt=new Uint8Array(ti),Nr=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Ur=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function e0(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let w=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&w}for(let d=2;d<l;d<<=1){let m=h+d,w=r[m],p=e[m],b=t[m],y=n[m];for(let x=1;x<d;x++){let k=h+x,M=m+x;r[M]=w^r[k],e[M]=p^e[k],t[M]=b^t[k],n[M]=y^n[k]}}}}function Ms(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let x=h;h=u,u=l,l=f^x<<31^x<<30^x<<25,f=x^x>>>1^x>>>2^x>>>7}let w=m>>>24,p=(m>>>16&255)+256,b=(m>>>8&255)+512,y=(m&
255)+768;f^=r[w]^r[p]^r[b]^r[y],l^=e[w]^e[p]^e[b]^e[y],u^=t[w]^t[p]^t[b]^t[y],h^=n[w]^n[p]^n[b]^n[y]}else for(let w=0;w<4;w++){let p=Qm[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let b=m>>>
4&15,y=(m&15)+16;f^=r[b]^r[y],l^=e[b]^e[y],u^=t[b]^t[y],h^=n[b]^n[y],m>>>=8}}de[0]=f,de[1]=l,de[2]=u,de[3]=h}function tu(r,e,t){let n=de[0],s=de[1],o=de[2],i=de[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=fe[c]^fe[f]^fe[l]^fe[u],d=le[c]^le[f]^le[l]^le[u],m=ue[c]^ue[f]^ue[l]^ue[u],w=he[c]^he[f]^he[l]^he[u],p=w;w=m,m=
d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^
ue[f]^ue[l]^ue[u],w^=he[c]^he[f]^he[l]^he[u],p=w,w=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^ue[f]^ue[l]^ue[u],w^=he[c]^he[f]^he[l]^he[u],p=w,w=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^fe[c]^fe[f]^fe[l]^fe[u],s=d^le[c]^le[f]^le[l]^le[u],o=m^ue[c]^ue[f]^ue[l]^ue[u],i=w^he[c]^he[f]^he[l]^he[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=fe[c]^fe[f]^fe[l]^fe[u],d=le[c]^le[f]^le[l]^le[u],m=ue[c]^ue[f]^ue[l]^ue[u],w=he[c]^he[f]^he[l]^he[u],p=w;
w=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],
m^=ue[c]^ue[f]^ue[l]^ue[u],w^=he[c]^he[f]^he[l]^he[u],p=w,w=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^ue[f]^ue[l]^ue[u],w^=he[c]^he[f]^he[l]^he[u],p=w,w=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^fe[c]^fe[f]^fe[l]^fe[u],s=d^le[c]^le[f]^le[l]^le[u],o=m^ue[c]^ue[f]^ue[l]^ue[u],i=w^he[c]^he[f]^he[l]^he[u]}de[0]=n,de[1]=s,de[2]=o,de[3]=
i}function ru(r,e,t,n,s){de[0]=0,de[1]=0,de[2]=0,de[3]=0;let o=s>Jm;return e0(fe,le,ue,he,o?4:2,o?8:4,r,e,t,n),o?1024:32}function $c(r,e,t){let n=e.length,s=n-n%ti;if(s>0)if(r===1024)tu(e,s,t);else for(let o=0;o<s;o+=ti)t?Ms(fe,le,ue,he,!1,de[0]^Ur(e,o+12),de[1]^Ur(e,o+8),de[2]^Ur(e,o+4),de[3]^Ur(e,o)):Ms(fe,le,ue,he,!1,
de[0]^Nr(e,o),de[1]^Nr(e,o+4),de[2]^Nr(e,o+8),de[3]^Nr(e,o+12));if(s<n){Rt.fill(0),Rt.set(e.subarray(s));try{r===1024?tu(Rt,ti,t):t?Ms(fe,le,ue,he,!1,de[0]^Ur(Rt,12),de[1]^Ur(Rt,8),de[2]^Ur(Rt,4),de[3]^
Ur(Rt,0)):Ms(fe,le,ue,he,!1,de[0]^Nr(Rt,0),de[1]^Nr(Rt,4),de[2]^Nr(Rt,8),de[3]^Nr(Rt,12))}finally{Rt.fill(0)}}}function Kc(r,e,t,n,s){Ms(fe,le,ue,he,r===1024,de[0]^e,de[1]^t,de[2]^n,de[3]^s)}function nu(){
return de}function su(r){de.fill(0),Rt.fill(0),fe.fill(0,0,r),le.fill(0,0,r),ue.fill(0,0,r),he.fill(0,0,r)}var zc=16;var n0=283;function uu(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function Vc(r){return r<<1^n0&-(r>>7)}function ou(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=Vc(r);return t}var pe=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=Vc(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return Ss(r),e})();var s0=r=>r<<24|r>>>8,o0=r=>r<<8|r>>>24,ni=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=pe[t],s=ou(n,3)<<24|n<<16|n<<8|ou(n,2);for(let o=0;o<r;o++)s=o0(s);e[t]=s}return e},D=ni(0),j=ni(1),
q=ni(2),F=ni(3);var i0=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=Vc(t))r[e]=t;return r})(),B=new Int32Array(60),te=new Int32Array(4),Rs=new Int32Array(1024),Hn=new Uint8Array(zc),Nn=new Uint8Array(zc),
wr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,gt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},iu=r=>pe[r&255]|pe[r>>>8&255]<<8|pe[r>>>16&255]<<16|pe[r>>>24]<<24;function au(r,e){ut(r,void 0,
"aes key"),uu(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=wr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=iu(s0(i))^i0[o/n-1]:n>6&&(o&7)===4&&(i=iu(i)),e[o]=e[o-n]^i}return s}function Un(r,e,t,n,s){let o=s-4;r^=B[0],e^=B[1],t^=B[2],n^=B[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=D[r&255]^j[e>>>8&255]^q[t>>>16&255]^F[n>>>24]^B[l],a=D[e&255]^j[t>>>8&255]^q[n>>>16&255]^F[r>>>
24]^B[l+1],c=D[t&255]^j[n>>>8&255]^q[r>>>16&255]^F[e>>>24]^B[l+2],f=D[n&255]^j[r>>>8&255]^q[e>>>16&255]^F[t>>>24]^B[l+3],r=D[i&255]^j[a>>>8&255]^q[c>>>16&255]^F[f>>>24]^B[l+4],e=D[a&255]^j[c>>>8&255]^
q[f>>>16&255]^F[i>>>24]^B[l+5],t=D[c&255]^j[f>>>8&255]^q[i>>>16&255]^F[a>>>24]^B[l+6],n=D[f&255]^j[i>>>8&255]^q[a>>>16&255]^F[c>>>24]^B[l+7];i=D[r&255]^j[e>>>8&255]^q[t>>>16&255]^F[n>>>24]^B[o-4],a=D[e&
255]^j[t>>>8&255]^q[n>>>16&255]^F[r>>>24]^B[o-3],c=D[t&255]^j[n>>>8&255]^q[r>>>16&255]^F[e>>>24]^B[o-2],f=D[n&255]^j[r>>>8&255]^q[e>>>16&255]^F[t>>>24]^B[o-1],te[0]=(pe[i&255]|pe[a>>>8&255]<<8|pe[c>>>
16&255]<<16|pe[f>>>24]<<24)^B[o],te[1]=(pe[a&255]|pe[c>>>8&255]<<8|pe[f>>>16&255]<<16|pe[i>>>24]<<24)^B[o+1],te[2]=(pe[c&255]|pe[f>>>8&255]<<8|pe[i>>>16&255]<<16|pe[a>>>24]<<24)^B[o+2],te[3]=(pe[f&255]|
pe[i>>>8&255]<<8|pe[a>>>16&255]<<16|pe[c>>>24]<<24)^B[o+3]}function a0(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=B[h],m=B[h+1],w=B[h+2],p=B[h+3],b=B[h+4],y=B[h+5],x=B[h+6],k=B[h+7],M=B[h+8],v=B[h+9],P=B[h+10],H=B[h+11],X=B[h+12],K=B[h+13],z=B[h+14],Y=B[h+15],Z=B[h+16],
$=B[h+17],V=B[h+18],O=B[h+19],I=B[h+20],C=B[h+21],W=B[h+22],J=B[h+23],ne=B[h+24],re=B[h+25],ve=B[h+26],Ie=B[h+27],We=B[h+28],Ce=B[h+29],je=B[h+30],nt=B[h+31],Ye=B[12],Ot=B[13],hr=B[14],Mr=B[15],Zr=B[16],
kn=B[17],En=B[18],Sn=B[19],An=B[20],On=B[21],Mn=B[22],nc=B[23],sc=B[24],wo=B[25],go=B[26],yo=B[27];for(;l<u;l+=4,o++){let Jr=r^(a?D[o^i]:F[o^i]),xe=e^D[Jr&255],be=t^F[Jr>>>24],Me=n^q[Jr>>>16&255],Re=s^
j[Jr>>>8&255],ke=0,Ee=0,Se=0,Ae=0;h>12&&(ke=D[xe&255]^j[be>>>8&255]^q[Me>>>16&255]^F[Re>>>24]^Ye,Ee=D[be&255]^j[Me>>>8&255]^q[Re>>>16&255]^F[xe>>>24]^Ot,Se=D[Me&255]^j[Re>>>8&255]^q[xe>>>16&255]^F[be>>>
24]^hr,Ae=D[Re&255]^j[xe>>>8&255]^q[be>>>16&255]^F[Me>>>24]^Mr,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[Ae>>>24]^Zr,be=D[Ee&255]^j[Se>>>8&255]^q[Ae>>>16&255]^F[ke>>>24]^kn,Me=D[Se&255]^j[Ae>>>8&255]^
q[ke>>>16&255]^F[Ee>>>24]^En,Re=D[Ae&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^Sn,h>20&&(ke=D[xe&255]^j[be>>>8&255]^q[Me>>>16&255]^F[Re>>>24]^An,Ee=D[be&255]^j[Me>>>8&255]^q[Re>>>16&255]^F[xe>>>24]^
On,Se=D[Me&255]^j[Re>>>8&255]^q[xe>>>16&255]^F[be>>>24]^Mn,Ae=D[Re&255]^j[xe>>>8&255]^q[be>>>16&255]^F[Me>>>24]^nc,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[Ae>>>24]^sc,be=D[Ee&255]^j[Se>>>8&255]^q[Ae>>>
16&255]^F[ke>>>24]^wo,Me=D[Se&255]^j[Ae>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^go,Re=D[Ae&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^yo)),ke=D[xe&255]^j[be>>>8&255]^q[Me>>>16&255]^F[Re>>>24]^d,Ee=D[be&255]^
j[Me>>>8&255]^q[Re>>>16&255]^F[xe>>>24]^m,Se=D[Me&255]^j[Re>>>8&255]^q[xe>>>16&255]^F[be>>>24]^w,Ae=D[Re&255]^j[xe>>>8&255]^q[be>>>16&255]^F[Me>>>24]^p,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[Ae>>>
24]^b,be=D[Ee&255]^j[Se>>>8&255]^q[Ae>>>16&255]^F[ke>>>24]^y,Me=D[Se&255]^j[Ae>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^x,Re=D[Ae&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^k,ke=D[xe&255]^j[be>>>8&255]^q[Me>>>
16&255]^F[Re>>>24]^M,Ee=D[be&255]^j[Me>>>8&255]^q[Re>>>16&255]^F[xe>>>24]^v,Se=D[Me&255]^j[Re>>>8&255]^q[xe>>>16&255]^F[be>>>24]^P,Ae=D[Re&255]^j[xe>>>8&255]^q[be>>>16&255]^F[Me>>>24]^H,xe=D[ke&255]^j[Ee>>>
8&255]^q[Se>>>16&255]^F[Ae>>>24]^X,be=D[Ee&255]^j[Se>>>8&255]^q[Ae>>>16&255]^F[ke>>>24]^K,Me=D[Se&255]^j[Ae>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^z,Re=D[Ae&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^Y,
ke=D[xe&255]^j[be>>>8&255]^q[Me>>>16&255]^F[Re>>>24]^Z,Ee=D[be&255]^j[Me>>>8&255]^q[Re>>>16&255]^F[xe>>>24]^$,Se=D[Me&255]^j[Re>>>8&255]^q[xe>>>16&255]^F[be>>>24]^V,Ae=D[Re&255]^j[xe>>>8&255]^q[be>>>16&
255]^F[Me>>>24]^O,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[Ae>>>24]^I,be=D[Ee&255]^j[Se>>>8&255]^q[Ae>>>16&255]^F[ke>>>24]^C,Me=D[Se&255]^j[Ae>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^W,Re=D[Ae&255]^j[ke>>>
8&255]^q[Ee>>>16&255]^F[Se>>>24]^J,ke=D[xe&255]^j[be>>>8&255]^q[Me>>>16&255]^F[Re>>>24]^ne,Ee=D[be&255]^j[Me>>>8&255]^q[Re>>>16&255]^F[xe>>>24]^re,Se=D[Me&255]^j[Re>>>8&255]^q[xe>>>16&255]^F[be>>>24]^
ve,Ae=D[Re&255]^j[xe>>>8&255]^q[be>>>16&255]^F[Me>>>24]^Ie,f[l]=c[l]^(pe[ke&255]|pe[Ee>>>8&255]<<8|pe[Se>>>16&255]<<16|pe[Ae>>>24]<<24)^We,f[l+1]=c[l+1]^(pe[Ee&255]|pe[Se>>>8&255]<<8|pe[Ae>>>16&255]<<
16|pe[ke>>>24]<<24)^Ce,f[l+2]=c[l+2]^(pe[Se&255]|pe[Ae>>>8&255]<<8|pe[ke>>>16&255]<<16|pe[Ee>>>24]<<24)^je,f[l+3]=c[l+3]^(pe[Ae&255]|pe[ke>>>8&255]<<8|pe[Ee>>>16&255]<<16|pe[Se>>>24]<<24)^nt}}function cu(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:ot(i))>>>0;if(f<=8){for(let $=0;$<f;$+=4)if(e?n=l:i=ot(l),Un(n,s,o,i,r),c[$]=a[$]^te[0],c[$+1]=a[$+1]^te[1],c[$+2]=a[$+2]^te[2],c[$+3]=a[$+3]^te[3],l=l+1>>>0,!t&&!e&&l===0){let V=ot(o)+1>>>
0;if(o=ot(V),V===0){let O=ot(s)+1>>>0;s=ot(O),O===0&&(n=ot(ot(n)+1>>>0))}}e?n=l:i=ot(l),te[0]=n,te[1]=s,te[2]=o,te[3]=i;return}let u=B[0],h=B[1],d=B[2],m=B[3],w=B[4],p=B[5],b=B[6],y=B[7],x=B[8],k=B[9],
M=B[10],v=B[11],P=r-32,H=e?u&255:m>>>24,X,K,z,Y;if(e){let $=s^h,V=o^d,O=i^m;X=j[$>>>8&255]^q[V>>>16&255]^F[O>>>24]^w,K=D[$&255]^j[V>>>8&255]^q[O>>>16&255]^p,z=D[V&255]^j[O>>>8&255]^F[$>>>24]^b,Y=D[O&255]^
q[$>>>16&255]^F[V>>>24]^y}else{let $=n^u,V=s^h,O=o^d;X=D[$&255]^j[V>>>8&255]^q[O>>>16&255]^w,K=D[V&255]^j[O>>>8&255]^F[$>>>24]^p,z=D[O&255]^q[$>>>16&255]^F[V>>>24]^b,Y=j[$>>>8&255]^q[V>>>16&255]^F[O>>>
24]^y}let Z=0;for(;Z<f;){let $=l&255,V=256-$<<2,O=Z+V<f?Z+V:f,I,C,W;if(e){let Ce=l^u;I=K^F[Ce>>>24],C=z^q[Ce>>>16&255],W=Y^j[Ce>>>8&255]}else{let Ce=ot(l)^m;I=K^q[Ce>>>16&255],C=z^j[Ce>>>8&255],W=Y^D[Ce&
255]}let J=j[I>>>8&255]^q[C>>>16&255]^F[W>>>24]^x,ne=D[I&255]^j[C>>>8&255]^q[W>>>16&255]^k,re=D[C&255]^j[W>>>8&255]^F[I>>>24]^M,ve=D[W&255]^q[I>>>16&255]^F[C>>>24]^v;a0(X,J,ne,re,ve,$,H,e,a,c,Z,O,P);let Ie=O-
Z>>>2,We=l+Ie>>>0;if(!t&&!e&&We<l){let Ce=ot(o)+1>>>0;if(o=ot(Ce),Ce===0){let Ot=ot(s)+1>>>0;s=ot(Ot),Ot===0&&(n=ot(ot(n)+1>>>0))}let je=n^u,nt=s^h,Ye=o^d;X=D[je&255]^j[nt>>>8&255]^q[Ye>>>16&255]^w,K=
D[nt&255]^j[Ye>>>8&255]^F[je>>>24]^p,z=D[Ye&255]^q[je>>>16&255]^F[nt>>>24]^b,Y=j[je>>>8&255]^q[nt>>>16&255]^F[Ye>>>24]^y}l=We,Z=O}e?n=l:i=ot(l),te[0]=n,te[1]=s,te[2]=o,te[3]=i}var fu=1073741824;function lu(r,e,t,n,s,o,i,a,c){
let f=a.length,l=f-f%zc;if(l>0)if(tr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>fu?fu:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),w=new Int32Array(c.buffer,c.byteOffset+
u,d);cu(r,e,t,n,s,o,i,m,w,d),n=te[0],s=te[1],o=te[2],i=te[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,w=u;m<d;m++,w+=4)Rs[m]=wr(a,w);cu(r,e,t,n,s,o,i,Rs,Rs,d),n=te[0],
s=te[1],o=te[2],i=te[3];for(let m=0,w=u;m<d;m++,w+=4)gt(c,w,Rs[m]);u+=h}}finally{Rs.fill(0)}if(l<f){Un(n,s,o,i,r);try{gt(Hn,0,te[0]),gt(Hn,4,te[1]),gt(Hn,8,te[2]),gt(Hn,12,te[3]);for(let u=l,h=0;u<f;u++,
h++)c[u]=a[u]^Hn[h]}finally{Hn.fill(0)}}te[0]=n,te[1]=s,te[2]=o,te[3]=i}function c0(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?Kc(r,c,f,i,a):Kc(r,i,a,c,f)}var ri=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},hu=ei({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Os(s,!0);let o=16,i=ri("AAD",0,2**36),a=ri("plaintext",0,2**36),c=ri("nonce",12,12),f=ri("ciphertext",16,2**36+16);ut(e,void 0,"aes key"),uu(e),c(t.length),n!==void 0&&
i(n.length);let l=wr(t,0),u=wr(t,4),h=wr(t,8);function d(){let w=au(e,B),p=new Uint8Array(e.length);try{Un(0,l,u,h,w);let b=te[0],y=te[1];Un(1,l,u,h,w);let x=te[0],k=te[1],M=-(b&1),v=b>>>1|y<<31,P=y>>>
1|x<<31,H=x>>>1|k<<31,X=k>>>1^3774873600&M;for(let K=0,z=2;K<p.length;K+=8,z++)Un(z,l,u,h,w),gt(p,K,te[0]),gt(p,K+4,te[1]);return au(p,B),{tw:w,h0:X,h1:H,h2:P,h3:v}}finally{p.fill(0)}}function m(w,p,b,y,x,k){
let M=n?n.length:0,v=ru(p,b,y,x,k.length+M);try{n&&M&&$c(v,n,!0),k.length&&$c(v,k,!0),c0(v,M,k.length,!0);let P=nu();Un(P[3]^l,P[2]^u,P[1]^h,P[0]&2147483647,w)}finally{su(v)}}return{encrypt(w){a(w.length);
let p=w.length;try{let{tw:b,h0:y,h1:x,h2:k,h3:M}=d(),v=new Uint8Array(p+o);m(b,y,x,k,M,w);let P=te[0],H=te[1],X=te[2],K=te[3];return gt(v,p,P),gt(v,p+4,H),gt(v,p+8,X),gt(v,p+12,K),lu(b,!0,!0,P,H,X,K|2147483648,
w,v.subarray(0,p)),v}finally{B.fill(0),te.fill(0)}},decrypt(w){f(w.length);let p=w.subarray(0,-o),b=w.subarray(-o);try{let{tw:y,h0:x,h1:k,h2:M,h3:v}=d(),P=new Uint8Array(p.length);if(lu(y,!0,!0,wr(b,0),
wr(b,4),wr(b,8),wr(b,12)|2147483648,p,P),m(y,x,k,M,v,P),gt(Nn,0,te[0]),gt(Nn,4,te[1]),gt(Nn,8,te[2]),gt(Nn,12,te[3]),!Qo(b,Nn))throw Ss(P),new Error("invalid polyval tag");return P}finally{B.fill(0),te.
fill(0),Nn.fill(0)}}}});function oi(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var Qe=(r,e,t)=>Lt(r,e,t),Pn=dr;function Pr(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var du=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Le(r,e){let t=r;if(du(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(du(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function nn(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var mu=qe,Wc=(...r)=>Mt(...r),wu=r=>He(r),Ts=xo,_s=r=>Rn(r),si=BigInt(0),pu=BigInt(1),f0=r=>r?`"${r}" `:
"";function Ht(r,e=""){if(typeof r!="boolean")throw new TypeError(f0(e)+"expected boolean, got type="+typeof r);return r}function l0(r){if(typeof r=="bigint"){if(!Dr(r))throw new RangeError("positive \
bigint expected, got "+r)}else Pn(r);return r}function Ls(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function gu(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?si:BigInt("0x"+r)}function ii(r){return gu(qe(r))}function gr(r){return gu(qe(Kt(Lt(r)).reverse()))}
function Gc(r,e){if(dr(e),e===0)throw new Error("zero output length is invalid");r=l0(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return He(n.padStart(t,"0"))}
function ai(r,e){return Gc(r,e).reverse()}function Kt(r){return Uint8Array.from(Qe(r))}function Dr(r){return typeof r=="bigint"&&si<=r}function Xc(r,e,t){return Dr(r)&&Dr(e)&&Dr(t)&&e<=r&&r<t}function sn(r,e,t,n){if(!Xc(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function Yc(r){if(r<si)throw new Error("expected non-negative bigint, got "+r);return r===si?0:r.toString(2).length}var yu=r=>(Pn(r,"n"),(pu<<BigInt(r))-pu);function Nt(r,e={},t={},n="object"){Pr(r,n),Pr(e,"fields"),Pr(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Le(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var ct=BigInt(0),Fe=BigInt(1),on=BigInt(2),vu=BigInt(3),Zc=BigInt(4),ku=BigInt(5),u0=BigInt(7),Eu=BigInt(8),h0=BigInt(9),d0=BigInt(15),Su=BigInt(16),p0=BigInt("0x10000000000000000");function Ne(r,e){if(e<=
ct)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=ct?t:e+t}function m0(r,e,t){if(t<=Fe)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<ct)throw new Error("invalid exponent, negatives unsupported");if(e===ct)return Fe;if(e===Fe)return r;let n=r%t;if(n<ct&&(n+=t),e<p0){let a=Fe;for(;e>
ct;)e&Fe&&(a=a*n%t),n=n*n%t,e>>=Fe;return a}let s=[];for(;e>ct;)s.push(Number(e&d0)),e>>=Zc;let o=new Array(16);o[0]=Fe,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Ut(r,e,t){if(t<=Fe)throw new Error("pow2: expected modulus > 1, got "+t);if(e<ct)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >ct;)n*=n,n%=t;return n}function xu(r,e){if(r===ct)throw new Error("invert: expected non-zero number");if(e<=Fe)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ne(r,e),n=e,s=ct,o=Fe;for(;t!==ct;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==Fe)throw new Error("invert: does not exist");return Ne(s,e)}function Jc(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Qc(r,e){if((r&Fe)===ct)throw new Error(e+": expected odd modulus, got "+r)}function Au(r,e){let t=r,
n=(t.ORDER+Fe)/Zc,s=t.pow(e,n);return Jc(t,s,e),s}function w0(r,e){let t=r,n=(t.ORDER-ku)/Eu,s=t.mul(e,on),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,on),o),c=t.mul(i,t.sub(a,t.ONE));return Jc(t,c,e),c}
function g0(r){let e=li(r),t=Ou(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+u0)/Su;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),w=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,w);let p=f.eql(f.sqr(u),c),b=f.cmov(l,u,p);return Jc(f,b,c),b})}function Ou(r){if(r<vu)throw new Error("sqrt is not defined for small field");Qc(r,"tonelliShanks");let e=r-
Fe,t=0;for(;e%on===ct;)e/=on,t++;let n=on,s=li(r);for(;Bs(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Au;let o=s.pow(n,e),i=(e+Fe)/on;return function(c,f){
let l=c;if(l.is0(f))return f;if(Bs(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let w=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(w++,p=l.sqr(p),w===u)throw new Error("Cannot find square root");let b=Fe<<BigInt(u-w-1),y=l.pow(h,b);u=w,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function y0(r){return Qc(r,"Fp.sqrt"),r%Zc===vu?Au:r%Eu===ku?w0:r%Su===h0?g0(r):Ou(r)}var Mu=(r,e)=>(Ne(r,e)&Fe)===Fe,x0=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Dn(r){if(Pr(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);Ls(r.BYTES,"BYTES"),Ls(r.BITS,"BITS");for(let e of x0)nn(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=Fe)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function fi(r,e,t=!1){Dn(r),oi(e,"nums"),Ht(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function Bs(r,e){Dn(r);let t=r;Qc(t.ORDER,"FpLegendre");let n=(t.ORDER-Fe)/on,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function b0(r,e){if(e!==void 0&&Pn(e),r<=ct)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Yc(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var bu=new WeakMap,
ci=class{ORDER;BITS;BYTES;isLE;ZERO=ct;ONE=Fe;_lengths;_mod;constructor(e,t={}){if(e<=Fe)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Nt(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Le(t,"BITS"),o=Le(t,"sqrt"),i=Le(t,"isLE"),a=Le(t,"allowedLengths"),c=Le(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=b0(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return Ne(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return ct<=e&&e<this.ORDER}is0(e){return e===ct}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Fe)===Fe}neg(e){return Ne(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ne(e*e,this.ORDER)}add(e,t){return Ne(e+t,this.ORDER)}sub(e,t){return Ne(e-t,this.ORDER)}mul(e,t){return Ne(e*t,this.
ORDER)}pow(e,t){return m0(e,t,this.ORDER)}div(e,t){return Ne(e*xu(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return xu(e,this.ORDER)}sqrt(e){
let t=bu.get(this);return t||bu.set(this,t=y0(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?ai(e,this.BYTES):Gc(e,this.BYTES)}fromBytes(e,t=!1){Qe(e),Ht(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?gr(e):ii(e);if(a&&(c=Ne(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return fi(this,e,!0)}cmov(e,t,n){return Ht(n,"condition"),n?t:e}};function li(r,e={}){return Object.freeze(ci.prototype),new ci(r,e)}var rf=BigInt(0),Is=BigInt(1),v0=BigInt(4),ef=16,Ru=128,k0=5,Tu=2**31;function Cs(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);nn(e.fromAffine,
"Point.fromAffine"),nn(e.fromBytes,"Point.fromBytes"),nn(e.fromHex,"Point.fromHex"),Pr(e.BASE,"Point.BASE"),Pr(e.ZERO,"Point.ZERO"),Dn(e.Fp),Dn(e.Fn)}function Lu(r,e){Cs(r),Bu(e,r);let t=fi(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function E0(r,e,t=1){if(Pn(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function S0(r,e){
let t=r*(4*e+128);if(t>Tu)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Tu/2**20+" MiB")}function A0(r,e){if(r!==void 0){nn(r,"randomBytes");try{let t=r(
e);if(!Ts(t)||t.length!==e)return}catch{return}return r}}function Bu(r,e){oi(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function O0(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):Dr(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Iu=new WeakMap;function tf(r){return Iu.
get(r)||1}function M0(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function R0(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>rf;){let i=0;r&Is&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Is}return o}function T0(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=Is),a.push(f)}if(r!==rf)throw new Error(
"invalid wnaf");return a}function _0(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var ui=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Cs(e),this.randomBytes=A0(t,ef),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=T0(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let w=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?w:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!Xc(t,Is,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=tf(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Ru,o=this.randomBytes(ef);if(!Ts(o)||o.length!==ef)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+ii(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=k0,o=1<<s,i=yu(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Is?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!Dr(t))throw new Error("invalid scalar");let s=tf(
e);if(s===1||t>=this.Point.Fn.ORDER)return L0(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),E0(t,this.bits);
let n=Math.ceil((this.bits+Ru)/t)+1;S0(n*2**(t-1),this.Point.Fp.BYTES),Iu.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return tf(e)!==1}};function L0(r,e,t,n=!1){if(Cs(r),Bu(e,r),Ht(n,"all\
owOversized"),O0(t,r.Fn,n?r.Fn.ORDER**v0:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>M0(i,4)),o=t.map(i=>R0(i,4));return _0(r.ZERO,
s,o)}function _u(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Dn(e),e}else return li(r,{isLE:t})}function Cu(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Nt(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Le(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(Dr(f)&&f!==rf))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=_u(o.p,Le(t,"Fp"),n),a=_u(o.n,Le(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function hi(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var di=BigInt(0),Hs=BigInt(1),pi=BigInt(2),B0=BigInt(4),Hu=BigInt(8);function I0(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Nu(r,e={}){
Nt(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Cu("edwards",r,t,Le(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(Bs(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Bs(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Nt(t,{},{uvRatio:"function",randomBytes:"function"});let c=Le(t,"r\
andomBytes")??_s,f=Le(t,"uvRatio"),l=pi<<BigInt(s.BYTES*8)-Hs;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>Hs)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(x){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(x)}let h=f===void 0?(x,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(x,k))}}catch{
return{isValid:!1,value:di}}}:f;if(!I0(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?x=>s.neg(x):s.eql(i.a,s.ONE)?x=>x:x=>s.mul(i.a,x);function m(x,k,M=!1){
let v=M?Hs:di;return sn("coordinate "+x,k,v,s.ORDER),k}function w(x){if(!(x instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,M,v,P){this.X=m("x",k),this.Y=m("y",M),this.Z=m("z",v,!0),this.T=m("t",P),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:M,y:v}=k||{};return m("x",M),m("y",v),new p(M,v,s.ONE,s.mul(M,v))}static fromBytes(k,M=!1){let v=s.BYTES,{a:P,d:H}=i;k=Kt(Qe(k,v,"\
point")),Ht(M,"zip215");let X=Kt(k),K=k[v-1];X[v-1]=K&-129;let z=gr(X),Y=M?l:s.ORDER;sn("point.y",z,di,Y);let Z=s.sqr(z),$=s.sub(Z,s.ONE),V=s.sub(s.mulN(H,Z),P),{isValid:O,value:I}=h($,V);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let C=u(I),W=(K&128)!==0;if(!M&&s.is0(I)&&W)throw new RangeError("bad point: x=0 and x_0=1");return W!==C&&(I=s.neg(I)),p.fromAffine({x:I,y:M?s.create(z):z})}static fromHex(k,M=!1){
return p.fromBytes(wu(k),M)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,M=!0){return Ht(M,"isLazy"),y.setWindowSize(this,k),M||this.multiply(pi),this}assertValidity(){
let k=this,{a:M,d:v}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:P,Y:H,Z:X,T:K}=k,z=s.sqr(P),Y=s.sqr(H),Z=s.sqr(X),$=s.sqr(Z),V=s.mul(z,M),O=s.mul(s.add(V,Y),Z),I=s.add($,s.mul(v,s.mul(
z,Y)));if(!s.eql(O,I))throw new RangeError("bad point: equation left != right (1)");let C=s.mul(P,H),W=s.mul(X,K);if(!s.eql(C,W))throw new RangeError("bad point: equation left != right (2)")}equals(k){
w(k);let{X:M,Y:v,Z:P}=this,{X:H,Y:X,Z:K}=k,z=s.mul(M,K),Y=s.mul(H,P),Z=s.mul(v,K),$=s.mul(X,P);return s.eql(z,Y)&&s.eql(Z,$)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:k,Y:M,Z:v}=this,P=s.sqr(k),H=s.sqr(M),X=s.mul(s.sqr(v),pi),K=d(P),z=s.addN(k,M),Y=s.sub(s.subN(s.sqr(z),P),H),Z=s.addN(K,H),$=s.subN(Z,X),V=s.subN(K,H),O=s.mul(Y,$),
I=s.mul(Z,V),C=s.mul(Y,V),W=s.mul($,Z);return new p(O,I,W,C)}add(k){w(k);let{d:M}=i,{X:v,Y:P,Z:H,T:X}=this,{X:K,Y:z,Z:Y,T:Z}=k,$=s.mul(v,K),V=s.mul(P,z),O=s.mul(s.mulN(X,M),Z),I=s.mul(H,Y),C=s.sub(s.subN(
s.mulN(s.addN(v,P),s.addN(K,z)),$),V),W=s.subN(I,O),J=s.addN(I,O),ne=s.sub(V,d($)),re=s.mul(C,W),ve=s.mul(J,ne),Ie=s.mul(C,ne),We=s.mul(W,J);return new p(re,ve,We,Ie)}subtract(k){return w(k),this.add(
k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:M,f:v}=y.mulSecret(this,k,a,b);return b([M,v])[0]}multiplyUnsafe(k){if(!o.isValid(
k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===di?p.ZERO:this.is0()||k===Hs?this:y.mulUnsafe(this,k,b)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(k){let M=this,v=k;if(v!=null&&typeof v!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof v);let{X:P,Y:H,Z:X}=M,K=M.is0();v==null&&
(v=K?s.create(Hu):s.inv(X));let z=s.mul(P,v),Y=s.mul(H,v),Z=s.mul(X,v);if(K)return{x:s.ZERO,y:s.ONE};if(!s.eql(Z,s.ONE))throw new Error("invZ was invalid");return{x:z,y:Y}}clearCofactor(){return a===Hs?
this:a===pi?this.double():a===B0?this.double().double():a===Hu?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:M}=this.toAffine(),v=s.toBytes(M);return v[v.length-1]|=u(k)?128:
0,v}toHex(){return mu(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let b=x=>Lu(p,x),y=new ui(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),Object.
freeze(p),p}function Uu(r,e,t={}){if(Cs(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Nt(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Le(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(Ls(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Le(s,"randomBytes")??_s,h=Le(s,"toMontgomery"),
d=Le(s,"toMontgomerySecret"),m=Le(s,"adjustScalarBytes"),w=m===void 0?O=>O:m,p=Le(s,"domain"),b=p===void 0?(O,I,C)=>{if(Ht(C,"phflag"),I.length||C)throw new Error("Contexts/pre-hash are not supported");
return O}:p;function y(O){return c.create(gr(O))}function x(O){let I=z.secretKey;Qe(O,z.secretKey,"secretKey");let C=Qe(n(O),2*I,"hashedSecretKey"),W=w(C.slice(0,I)),J=C.slice(I,2*I),ne=y(W);return{head:W,
prefix:J,scalar:ne}}function k(O){let{head:I,prefix:C,scalar:W}=x(O),J=i.multiply(W),ne=J.toBytes();return{head:I,prefix:C,scalar:W,point:J,pointBytes:ne}}function M(O){return k(O).pointBytes}function v(O=Uint8Array.
of(),...I){let C=Wc(...I);return y(n(b(C,Qe(O,void 0,"context"),!!o)))}function P(O,I,C={}){Nt(C,{},{},"options"),O=Kt(Qe(O,void 0,"message"));let W=Le(C,"context");W!==void 0&&(W=Kt(Qe(W,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:J,scalar:ne,pointBytes:re}=k(I),ve=v(W,J,O),Ie=i.multiply(ve).toBytes(),We=v(W,Ie,re,O),Ce=c.create(ve+We*ne);if(!c.isValid(Ce))throw new Error("sign failed: invalid s");
let je=Wc(Ie,c.toBytes(Ce));return Qe(je,z.signature,"result")}let H={zip215:Le(s,"zip215")};function X(O,I,C,W=H){Nt(W);let J=Le(W,"context"),ne=Le(W,"zip215"),re=ne===void 0?!!H.zip215:ne,ve=z.signature;
O=Kt(Qe(O,ve,"signature")),I=Qe(I,void 0,"message"),C=Kt(Qe(C,z.publicKey,"publicKey")),re!==void 0&&Ht(re,"zip215"),b(Uint8Array.of(),J===void 0?Uint8Array.of():Qe(J,void 0,"context"),!!o),o&&(I=o(I));
let Ie=ve/2,We=O.subarray(0,Ie),Ce=gr(O.subarray(Ie,ve)),je,nt,Ye;try{je=r.fromBytes(C,re),nt=r.fromBytes(We,re),Ye=i.multiplyUnsafe(Ce)}catch{return!1}if(!re&&je.isSmallOrder())return!1;let Ot=v(J,We,
C,I);return nt.add(je.multiplyUnsafe(Ot)).subtract(Ye).clearCofactor().is0()}let K=a.BYTES,z={secretKey:K,publicKey:K,signature:2*K,seed:K};function Y(O){return O=O===void 0?u(z.seed):O,Qe(O,z.seed,"s\
eed")}function Z(O){return Ts(O)&&O.length===z.secretKey}function $(O,I){I!==void 0&&Ht(I,"zip215");try{return!!r.fromBytes(O,I===void 0?H.zip215:I)}catch{return!1}}let V={getExtendedPublicKey:k,randomSecretKey:Y,
isValidSecretKey:Z,isValidPublicKey:$,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(O))},toMontgomerySecret(O){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(z),Object.freeze(V),Object.freeze({keygen:hi(Y,M),getPublicKey:M,sign:P,verify:X,utils:V,Point:r,
lengths:z})}var an=BigInt(0),Pt=BigInt(1),mi=BigInt(2);function Pu(r,e){return r+e-(e>>Pt<<Pt)}function C0(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function H0(r){Nt(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Le(e,"randomBytes"),scalarMultBase:Le(e,"scalarMultBase")})}function Du(r){let e=H0(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?_s:i,l=c?255:448,u=C0(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),w=c?mi**
BigInt(254):mi**BigInt(447),p=c?BigInt(8)*(mi**BigInt(251)-Pt):BigInt(4)*(mi**BigInt(445)-Pt),b=w+p+Pt,y=O=>Ne(O,t),x=k(d);function k(O){return ai(y(O),h)}function M(O){let I=Kt(Qe(O,h,"uCoordinate"));
return c&&(I[31]&=127),y(gr(I))}function v(O){return gr(s(Kt(Qe(O,h,"scalar"))))}let P=new Set(c?[an,Pt,t-Pt,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[an,Pt,t-Pt]);function H(O,I){let C=M(I);if(P.has(C))throw new Error("invalid private or public key received");let W=Y(
C,v(O));if(W===an)throw new Error("invalid private or public key received");return k(W)}function X(O){if(a===void 0)return H(O,x);let I=v(O);sn("scalar",I,w,b);let C=y(a(I));if(C===an)throw new Error(
"invalid private or public key received");return k(C)}let K=X,z=H;function Y(O,I){sn("u",O,an,t),sn("scalar",I,w,b);let C=I,W=t+O,J=Pt,ne=an,re=O,ve=Pt,Ie=C^C>>Pt;for(let je=BigInt(l-1);je>=an;je--){let nt=Pu(
t,Ie>>je);({x_2:J,x_3:re}=u(nt,J,re)),{x_2:ne,x_3:ve}=u(nt,ne,ve);let Ye=J+ne,Ot=y(Ye*Ye),hr=J-ne,Mr=y(hr*hr),Zr=Ot-Mr,kn=re+ve,En=re-ve,Sn=y(En*Ye),An=y(kn*hr),On=Sn+An,Mn=Sn-An;re=y(On*On),ve=y(W*y(
Mn*Mn)),J=y(Ot*Mr),ne=y(Zr*(Ot+y(m*Zr)))}let We=Pu(t,C);({x_2:J,x_3:re}=u(We,J,re)),{x_2:ne,x_3:ve}=u(We,ne,ve);let Ce=o(ne);return y(J*Ce)}let Z={secretKey:h,publicKey:h,seed:h},$=O=>(O=O===void 0?f(
h):O,Qe(O,Z.seed,"seed"),O),V={randomSecretKey:$};return Object.freeze(Z),Object.freeze(V),Object.freeze({keygen:hi($,K),getSharedSecret:z,getPublicKey:K,scalarMult:H,scalarMultBase:X,utils:V,GuBytes:x.
slice(),lengths:Z})}var Fu=BigInt(0),nf=BigInt(1),ju=BigInt(2),N0=BigInt(3),U0=BigInt(5),P0=BigInt(8),wi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),D0={p:wi,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:P0,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Ku(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=wi,a=r*r%o*r%o,c=Ut(a,ju,o)*a%o,f=Ut(c,nf,o)*r%o,l=Ut(f,U0,o)*f%o,u=Ut(l,e,o)*l%o,h=Ut(u,t,o)*u%o,d=Ut(h,n,o)*h%o,m=Ut(d,s,o)*d%o,w=Ut(m,s,o)*d%o,p=Ut(w,e,
o)*l%o;return{pow_p_5_8:Ut(p,ju,o)*r%o,b2:a}}function sf(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var qu=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function F0(r,e){
let t=wi,n=Ne(e*e*e,t),s=Ne(n*n*e,t),o=Ku(r*s).pow_p_5_8,i=Ne(r*n*o,t),a=Ne(e*i*i,t),c=i,f=Ne(i*qu,t),l=a===r,u=a===Ne(-r,t),h=a===Ne(-r*qu,t);return l&&(i=c),(u||h)&&(i=f),Mu(i,t)&&(i=Ne(-i,t)),{isValid:l||
u,value:i}}var Ns=Nu(D0,{uvRatio:F0}),$u=Ns.Fp;function j0(r){let{y:e}=r;return $u.toBytes($u.div(nf+e,nf-e))}function q0(r){let e=Ns.Fp.BYTES;return Lt(r,e),sf(xc(r.subarray(0,e))).slice(0,e)}function $0(r){return Uu(Ns,xc,Object.assign({adjustScalarBytes:sf,toMontgomery:j0,toMontgomerySecret:q0,zip215:!0},r))}var cn=$0({});var zu=(()=>{let r=wi,e=t=>{let{pow_p_5_8:n,b2:s}=Ku(t);return Ne(Ut(n,N0,r)*s,r)};return Du({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:sf,scalarMultBase:t=>{let n=Ne(t,Ns.Fn.ORDER);if(n===Fu)return Fu;
let s=Ns.BASE.multiply(n);return Ne((s.Z+s.Y)*e(Ne(s.Z-s.Y,r)),r)}})})();var Vu=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var K0=Rr("guildhall\0"),z0=He("302e020100300506032b657004220420");function Wu(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var V0=new Set([...Vu,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(Wu));function Gu(r){return V0.has(Wu(r))}function of(r){return Mt(K0,He(r))}function zt(r){return qe(Rn(r))}var yt=class{#e;#t;public;constructor(e=zt(32)){this.#e=He(e.trim());
let t=Mt(z0,Lt(this.#e,32));this.#t=Cn?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=qe(n?Buffer.from(n,"base64url"):cn.getPublicKey(this.#e))}exportSeed(){
return qe(this.#e)}sign(e){let t=of(e);return qe((this.#t&&Cn?.sign(null,t,this.#t))??cn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Et(r,e,t){if(Gu(r))return!1;let[
n,s,o]=[He(r),of(e),He(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Cn?.verify(null,s,{key:i(),format:"jwk"},o)?!0:cn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function gi(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",He(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!Gu(s)&&a.verify("E\
d25519",c,He(i),of(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||Et(...s))}function xt(r,e,{value:t,signature:n}){return Et(r,e(t),n)}function Xu(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var yi=r=>r?`"${r}" `:"";function Fn(r,e=""){if(typeof r!="number")throw new TypeError(yi(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(yi(e)+"expected integer >= 0, got "+r);return r}function Yu(r,e=""){if(typeof r!="boolean")throw new TypeError(yi(e)+"expected boolean, got type="+typeof r);return r}function Us(r,e,t=""){if(Xu(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Fn(
e,"length");let n=Xu(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=yi(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function af(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Zu(r,e){Us(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function cf(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function Ju(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function W0(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Qu(r,e){return W0((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var eh=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var G0=r=>r/2**32|0,X0=r=>r>>>0;function th(r,e,t,n){let s=G0(t),o=X0(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var xi=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Fn(e,"blockLen"),Fn(t,"outputLen"),Fn(n,"padOffset"),Yu(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=cf(this.buffer)}update(e){af(this),Us(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=cf(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
af(this),Zu(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),th(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function ff(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var lf=ff(new Uint32Array(8),Math.sqrt,-1516613119);var rh=ff(new Int32Array(64),Math.cbrt,-366505483),bi=new Int32Array(new ArrayBuffer(64)),uf=!1;function Y0(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Z0=new Int32Array(8);function nh(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+rh[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let w=h+1&15,p=e[w];if(h>=16){let b=e[w+1&15],y=e[w+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[w+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[w]=p}l=((f+rh[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function J0(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),nh(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Y0(i,a,o[a>>>2]);return i}function Q0(r,e,t,n){let s=!uf,o=s?bi:new Int32Array(16),i=s?Z0:new Int32Array(8);s&&(uf=!0);try{return J0(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(uf=!1)}}function ew(r,e){let t=r.outputLen;return Ju(r,119,(n,s)=>Q0(n,s,e,t))}var hf=class extends xi{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)bi[n]=e.getInt32(t,!1);nh(this.S,bi)}roundClean(){for(let e=0;e<16;e++)bi[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},df=class extends hf{constructor(){super(
32,lf)}};var sh=ew(Qu(()=>new df,eh(1)),lf);var tw=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function oh(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function rw(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!oh(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function nw(r){let e=rw(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function ih(r){
if(Us(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var ah=r=>{let e=8-r.length/4;return sh(r)[0]>>e<<e};function ch(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!oh(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function sw(r,e){ch(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=ah(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function ow(r,e){ch(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
ah(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function pf(r,e){let{words:t}=nw(r),n=ow(t,e);return ih(n),n}function fh(r,e){return ih(r),sw(r,e).join(tw(e)?"\u3000":" ")}function lh(r,e){
try{pf(r,e)}catch{return!1}return!0}var Ps=Object.freeze(`abandon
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
`));var Ds=12,iw=4,aw=/\u00ad|\u200c|\u200d|\u2060/g;function vi(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function uh(r){return Ps.find(e=>e===r||r.length>=iw&&e.startsWith(r))}function cw(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>vi(t).length>0&&vi(t).every(uh)).join(`
`)}var jn=class extends Error{name="PhraseError"},rr=class r{#e;constructor(e){this.#e=qe(e)}static random(e){return new r(Rn(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(aw,""),n=vi(t).length,s=n>Ds?cw(t):t,o=vi(s);if(o.length!==Ds)throw new jn(`a recovery phrase has ${Ds} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===Ds&&a.length===Ds?a:o).map((f,l)=>{let u=uh(f);if(!u)throw new jn(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!lh(
c.join(" "),Ps))throw new jn("a word of the recovery phrase is wrong, or two have changed places");return new r(pf(c.join(" "),Ps))}words(){return fh(He(this.#e),Ps)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new yt(E.recoverySeed(this.#e))}signing(e){return new yt(E.signingSeed([this.#e,e]))}};var hh=R({first:S,signing:S,certificate:N(It),escrow:N(Mc)}),fw={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},it=class extends Error{failure;name="KeyError";constructor(e){super(fw[e]),this.failure=e}};function mh(r){return hu(He(E.sealingKey(r.exportSeed())),
new Uint8Array(12))}function dh(r,e,t){return{number:e,bytes:mh(t).encrypt(ce(Oc,r))}}function ph({bytes:r},e){try{return[Ze(Oc,mh(e).decrypt(r))]}catch{return[]}}var Vt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new yt(e.first),this.#t=e.signing===e.first?this.first:new yt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
rr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ze(hh,He(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>ph(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new yt(s.value):e.signing(0);if(!o)throw new it(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new it("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(E.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(E.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?dh({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return qe(ce(hh,this.#e))}withRecovery(){if(this.certificate)throw new it("OtherRecovery");return r.of(this.first,rr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new it("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new it("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new it(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&E.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>dh(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?ph(t,n):[]})}};var A={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,
hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function at(r,e){return r.length<=e&&Rr(r).length<=e}function ki(r,e=_n){
let t=e===Tr?A.format1BodyBytes:A.bodyBytes;switch(r.kind){case"Message":return at(r.content_type,A.labelBytes)&&r.body.length<=t;case"Create":return at(r.name,A.streamNameBytes)&&at(r.profile.name,A.
labelBytes);case"Join":return at(r.profile.name,A.labelBytes);case"SetProfile":return at(r.value.name,A.labelBytes);case"SetName":return at(r.value,A.labelBytes);case"Set":return lw(r.value);case"Purg\
e":return r.ranges.length<=A.purgeRanges;default:return!0}}function lw(r){switch(r.kind){case"Name":return at(r.value,A.streamNameBytes);case"Topic":return at(r.value,A.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=A.slowS;case"Key":return at(r.name,A.labelBytes)&&(r.value?.length??0)<=A.valueBytes;default:return!0}}function wh(r){let e=[...r].reduce((t,[n,s])=>t+Rr(n).length+
s.length,0);return r.size<=A.keys&&e<=A.keysBytes}var uw=r=>Object.freeze(r());function hw(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function dw(r){if(!hw(
r))throw new TypeError("Uint8Array expected")}function pw(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function mw(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function ww(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function gw(...r){return ww(...r)}var yw=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var gh=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),mf=8192;function xw(r){let e=r.length;if(gh!==void 0&&e>=12)return gh.decode(
r);if(e<=mf)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=mf)t+=String.fromCharCode.apply(null,r.subarray(n,n+mf));return t}function bw(r){if(mw(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=yw[r]-1;return{encode:t=>{dw(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function vw(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return xw(i)},decode:o=>{pw("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var qn=uw(()=>gw(bw(6),vw("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var kw=R({group:S,tenure:L,hints:T(Ke),invites:T(me(S,S))}),yh=me(ft,kw),Ew=[1,2],Ei="guildhall:",xh=4,Sw={Scheme:`this is not an invite: an invite starts with "${Ei}"`,Damaged:"this invite is cut sho\
rt or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Fr=class extends Error{failure;name="LinkError";constructor(e){
super(Sw[e]),this.failure=e}};function bh(r){return qn.encode(Mt(r,He(E.link(r)).subarray(0,xh)))}function Si(r){return Ei+bh(Mt(ce(yh,[r.last?2:1,r]),He(r.last??"")))}function $n(r){if(!at(r,A.pasteBytes))
throw new Fr("TooLarge");let e=r.split(new RegExp(Ei,"i"));if(e.length<2)throw new Fr("Scheme");let t=(e.at(-1)??"").replace(/[^\w-]/g,""),s=qn.decode(t.padEnd(4*Math.ceil(t.length/4),"A")).subarray(0,
Math.floor(t.length*6/8)),o=s.subarray(0,-xh);if(o.length>0&&!Ew.includes(o[0]??0)&&bh(o)===t)throw new Fr("Version");let i=Aw(s);if(!i||!(Ei+t).startsWith(Si(i)))throw new Fr("Damaged");if(i.hints.length>
A.hints||!i.hints.every(Wt)||i.invites.length>A.entries)throw new Fr("TooLarge");return i}function Aw(r){try{let e=new Bt(r),[t,n]=yh.read(e);return{...n,last:t===1?null:S.read(e)}}catch{return null}}
function Ow(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Wt({addresses:r}){return r.
length>=1&&r.length<=A.addresses&&r.every(Ow)}var Fs={request:500,tail:2e3},fn=[3e4,6e4],wf=[6e4,12e4],ln=5e3,Oi=[1500,2e3],Mi=5e3;function nr(r){return 2e3<<Math.min(r,3)}function gf(r,e=ln){return Math.min(20*2**Math.max(r-1,0),e)}function yf(r,e){
return Math.floor(r*e/65536)}var Ai=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+yf(t-e,this.random)}afterBackoff(e,t){return this.after([0,gf(e,t)])}};var Mw=6e4,Rw=4,Tw=500,Ri=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(ln,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),Mw)*i/100);this.grace=t===
"Home"?Math.min(s(20),Mi):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Oi):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-nr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/Rw),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=Tw&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Fs.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var _w=[6e5,66e4],js={brief:1e3,free:3,most:1e4};function Ti(r,e,t){return{until:r.after(e),cause:t}}function xf(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var _i=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,ln):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(Oi))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?fn:null;if(s==="Lied"&&(l=_w),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+js.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=js.free&&e.now>h+js.most&&(l??=fn)}o==="Home"&&l&&(this.detour=Ti(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+Mi];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(wf)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=Ti(e,fn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?Fs.tail:Fs.request,u=typeof o?.cause=="object"?o.cause.now+yf(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:nr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(wf)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:nr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var Lw=1e3,Li=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Ai(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new _i)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-js.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new Ri(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[xf(t.detour,s),xf(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+Lw,regular:e.after(fn)}}leave(e,t){this.away=Ti(e,fn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:nr(s.search.rounds)}))}};var bf=2**31-1;function sr(r,e){return Kn(new Promise(()=>{}),r,e).then(()=>{})}function Kn(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),bf),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function ht(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Kn(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function ae(){return new AbortController().signal}function zn(r,e){return gf(r,e)*Math.random()}async function Bi(r,e,t){for(let n=-1/0;r()>
n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await sr(s,t)}}var Ii=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Li(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,bf))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};var kh=2n**40n-1n;function we(r){return r&kh}function Pe(r,e){return(BigInt(r.loss)<<40n)+e}var vf=r=>r-we(r),vh=r=>r.every((e,t)=>e>(r[t-1]??-1n)),un=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return vh([...this.losses.map(vf),this.base])&&vh([0n,...this.losses.map(we),e])}runs(){let e=[...this.losses,this.base+kh];return e.map((t,n)=>({start:vf(t)+we(e[n-1]??
0n),end:t}))}position(e){return vf(this.losses.find(t=>e<we(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?we(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}parting(e){return[0n,...this.losses,...e.losses].map(we).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};function Ef(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Bw(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function Eh(r){return Ef(r).map(e=>e?{kind:"Salt",value:zt(16)}:null)}var Sf=r=>r?.kind==="Hash";function qs({annex:r}){return r.covers.some(Sf)}function Sh(r){
let[{covers:e},t]=[r.annex,qs(r)],n=r.version>=lt?Ef(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||Sf(o)===t);return n.length===e.length&&e.every(s)}function Ah(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:E.text([e.value,r])}]:[r,e]}function Oh(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[Ef(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Ah(n,t[s]))}),
{...r,content:Bw(r.content,e),annex:{...r.annex,covers:t}}}function kf(r,e){if(!e)return[r,null];let[t,n]=Ah(r,e.cover);return[t,{...e,cover:n}]}function $s(r){let[e,t]=kf(r.profile.name,r.naming);return{
...r,profile:{...r.profile,name:e},naming:t}}function Ci(r){let[e,t]=kf(r.name,r.namings[0]),[n,s]=kf(r.topic,r.namings[1]);return E.settings({...r,name:e,topic:n,namings:[t,s]})}function jr(...r){return!r.
some(e=>Sf(e?.cover))}function Af(r,e){return r.kind==="Retract"?we(r.position)===e:r.kind==="Purge"&&r.ranges.some(({start:t,end:n})=>we(t)===e&&n===t+1n)}function yr(r,e,t){let n=t.content.kind==="Create"&&e!==r;return E.entry({...Oh(t),group:r,stream:n?$e:e})}function Ks(r,e){let t=E.circle(yr(r,$e,e));return e.version<lt||e.content.kind!=="Create"?t:
Rf(t,e.content.history)}function Vn(r,{stream:e,entry:t}){return E.signedEntry([yr(r,e,t),t.signature])}function Hi(r){return E.author([r.author,E.salt(r.salt)])}var Ni=2**32-1;function Wn({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function Iw(r){return Wn(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function zs(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function Rh(r){return zt(8)+qe(ce(U,r))}function Th({version:r,content:e,salt:t}){return r>=lt&&zs(e)?Ze(U,He(t.slice(16))):0n}function _h(r,e,t,n,s,o={...bs,turn:Iw(n)},i=zt(
16)){let a={version:_n,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:Eh(n)}};return{stream:t,entry:{...a,signature:r.sign(yr(e,t,a))}}}function Ui({kind:r}){return r==="Message"||r===
"Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function Vs({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","Standby"].includes(
r)}function Lh(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function Mf(r){return r.content.kind==="Close"?r.content.value.
user:Gn(r)}function Gn({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function Cw({version:r,content:e,annex:t}){let{kind:n}=e;return t.
turn!==null!==(r>=lt&&Wn(e))||r<lt&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby"].includes(n)||r<lt&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===Tr?["Upgrade","Offer",
"Accept","Decline","Close"]:["Add"]).includes(n)}function Hw({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<lt||Vs(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||
e.kind==="Join"}function Mh(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function Bh(r,e,t){let{content:n,deadline:s}=e;if(!Cw(e)||!Sh(e)||!Hw(e)||!ki(n,e.version)||s<
t.time||s>t.time+A.deadlineS)return!1;if(n.kind==="Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:we(i),end:we(a)}));return Mh(n.ranges)&&Mh(o)}return n.kind==="Create"?t.position===0n&&(t.stream===
r||t.stream===Ks(r,e)):n.kind!=="Add"||t.stream!==r}var Of="676833";function Rf(r,e){return`${r.slice(0,-8)}${Of}${e==="Full"?"01":"00"}`}function Ih(r){return r.endsWith(`${Of}00`)?"SinceJoin":r.endsWith(
`${Of}01`)?"Full":null}var Nw=8;function Pi(r){return r.kind==="Loss"&&r.value.order===null}function Ws(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function Ch(r,e){if(g(e.kind!=="Genesis","Chain.Link"),
e.kind==="Handoff")return Uw(r,e);if(e.kind==="Loss")return Pw(r,e);if(e.kind==="Amendment")return Dw(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>xt(s.owner_key,
E.ownerChange,t)&&Et(o.key,E.witness(t),n);return{named:t.value,holds:a,owner:i,provisions:{...s,owner_key:i}}}function Uw({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.
value,{server:a,tenure:c}=o.value;g(c===e.length,"Chain.Link");let f=()=>xt(r.owner_key,E.order,o)&&xt(a,E.succession,n)&&Et(t.key,E.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.
loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,standby:l}}}function Pw({group:r,last:e,lastStrong:t,owner:n,provisions:s,tenures:o,current:i},a){let{tenure:c,server:f,key:l,number:u,
copied:h,order:d,entrustment:m}=a.value,w=Ws(a),{owner_key:p}=w??s;if(g(c===o.length&&u>i.loss&&u<=i.loss+Nw,"Chain.Link"),d){let M=E.lossOrder({version:Qt,group:r,after:t,server:f,overrules:null}),v=m!==
null||s.standby===f||o.some(P=>P.server===f);g(v&&E.lossOrder({...d.value,overrules:null})===M,"Chain.Link")}else g(s.has_standing_order&&!s.standby&&i.server===f,"Chain.Link");let b={version:Qt,group:r,
previous:e,tenure:c,server:f},y=()=>xt(f,E.loss,a)&&(!d||xt(p,E.lossOrder,d))&&(m===null||Et(i.key,E.entrustment(b),m)),x={server:f,key:l,loss:u,copied:h},k=s.has_standing_order&&(w?.has_standing_order??
!0);return{named:a.value,holds:y,begins:x,owner:w?.owner??n,provisions:{owner_key:p,has_standing_order:k,standby:null}}}function Dw({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.
value,i=o.kind==="Standby"?o.value:null;g(i===null==(n===null),"Chain.Link");let a=()=>xt(r.owner_key,E.amendment,t)&&Et(e.key,E.amendmentWitness([t,n]),s)&&(i===null||n===null||Et(i,E.consent(t),n)),
c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function Hh(r){return r}var Tf=2,Xn=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){g(t.length<=A.records,"Chain.TooLong");let[n,...s]=t;g(n?.kind==="Genesis"&&E.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===Tf,standby:null};g(c===Qt||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>xt(f,E.charter,o)&&Et(l,E.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return g(n<=(t?.records.length??0),"Chain.Link"),t?(g(n+s.length<=A.records,"Chain.TooLong"),g(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof _e)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=ce(Cr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Pi));if(!n&&e.overrules(this,t))return"\
Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.
map(Pi).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e;return Nh(this.records.slice(t)).some(s=>E.record(s)===n)}admitsOverruling(e){if(this.records.reduce((n,s)=>n+(Ws(s)?.records.length??
0),e.records.length)>A.overruledBytes||e.shared===0)return!1;try{let n=Uh(e);if(this.fork({skipped:e.shared,records:n})!==e.shared)return!1;let s=this.upTo(e.shared).extend(n,[]);return s.records.length<=
A.records&&s.owner===e.owner&&s.provisions.owner_key===e.owner_key&&s.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Pi)||this.provisions.owner_key===e.owner_key)}catch(n){
if(n instanceof _e)return!1;throw n}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>E.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(
this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=Ws(o);return g(!i||s.admitsOverruling(i),"Chain.Link"),s.link(
o,t)},this);return g(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,provisions:a}=Ch(this,e);g(n.group===this.group&&n.previous===this.last,"Chain.Link"),
g(n.version===Qt,"Chain.Version"),t.push(s);let c=E.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function Nh(r){return r.flatMap(t=>Ws(t)??[]).map(Uh).flatMap(t=>[...t,...Nh(t)])}function Uh(r){return Ze(T(pt),r.records)}function Ph(r){let{hint:e,
name:t,web:n}=r.value;return Wt(e)&&at(t,A.labelBytes)&&at(n??"",A.addressBytes)&&xt(e.server,E.card,r)?r:null}var se=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},et=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},or=class extends Error{constructor(){super("its chain is older than the one asked for")}},Fw={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},ee=class extends Error{refusal;name="\
Refused";constructor(e){super(Fw[e]??`the group's authority refused: ${e}`),this.refusal=e}},Yn=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}};function Ft(r,e){if(e==="NotMember")return new Yn;let t=new ee(e);return e==="DeadlinePassed"||e==="Unsettled"?new Tt([r],t):t}var ze=class extends Error{problem;name="D\
eclined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},St=class extends Error{version;name="Incompatible";constructor(e){
super(`the server speaks wire version ${e}, and this program version ${ms}; `+(e<ms?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},jw=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function Jn(r){let e=r.kind==="BadRequest"&&jw.exec(r.value)?.[2];return e?new St(Number(e)):new ze(r)}var Dt=class extends Error{name="Full";constructor(){super("the server is full; ask its operator \
for more room")}},mt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a backup or lost two disks, and may lack part of its history, so tryi\
ng again will not help until it is reopened; ask its operator or its owner")}},Tt=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),
this.entries=e}},hn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{cause:e})}},Be=class extends Error{evidence;name="Forked";constructor(e){super("the\
 group has been shown with two different histories; tell its owner"),this.evidence=e}},qr=class extends Error{evidence;name="OtherBranch";constructor(e){let t=e?"an authority signed two branches of th\
e group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.evidence=e}},Zn=class extends Error{name="Withheld";constructor(){super("th\
e server held back commits that the group's authority had signed")}};function ir(r){return r.map(({cause:e})=>e)}function tt(r,e){return r instanceof ze&&r.problem.kind===e}function Di(r){let[e]=ir(r),
t=n=>[_e,Zn,qr].some(s=>n instanceof s)||n instanceof ee&&n.refusal==="WrongHome";return ir(r).some(t)?"Lied":e instanceof ze&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof or||
tt(e,"UnknownGroup")?"Behind":e instanceof St||e instanceof ze&&!tt(e,"Unavailable")?"Declined":r.some(n=>n instanceof et&&n.wasHeard)?"Unavailable":"Unreachable"}function Fi(r,e=[]){return ir(e).some(
t=>tt(t,"Stopped"))?new mt:ir(e).some(t=>tt(t,"Full"))?new Dt:_f(r)??new se(r)}function _f(r){let e=ir(r).filter(t=>!tt(t,"UnknownGroup"));return e.every(t=>t instanceof St)?e.at(-1):void 0}function qw(r){if(!(r instanceof se&&ir(r.errors).some(e=>tt(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function wt(r,e,t,n){let s="no answer",o=async a=>{
for(let c=1;;c++){let f=await r.call(e,{signal:a}).then(({first:l})=>l,qw);if(f.kind===t)return f;if(s=f.kind==="Problem"?Jn(f.value):new _e("Shape"),f.kind!=="Problem"||f.value.kind!=="Busy")return null;
await sr(Math.min(f.value.retry_after_ms,ln)+zn(c),a)}},i=await ht(a=>[o(a)],n,ae());if(i)return i;throw s instanceof ze||s instanceof St?s:new se([new et(r.addresses.join(),s)])}function Dh({key:r},e,t){ce(ws,t);let n=Rf(zt(16),t);return r.first.signed(E.charter,{version:Tf,owner:r.public,server:e,salt:n})}async function Fh({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await wt(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return g(i?.kind==="Genesis","Shape"),g(E.charter(i.charter.value)===E.charter(n.value),"OtherRequest"),{id:E.record(i),part:o}}var ji=2n**64n-1n;function xr(r){return{kind:"Before",end:ji,count:r}}function jh(r){return{kind:"MessagesBefore",start:0n,end:ji,count:r}}function Gs({kind:r}){return r==="From"||r==="MessagesFrom"}function Xs({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function Lf(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:t}function Qn(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,
o]=[Lf(r,n),BigInt(Math.min(r.count,A.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.end};let i=Gs(r)?s.start:s.end;return o===0n||
s.end<s.start?{start:i,end:i}:s}function qh(r,e,t){let n=Math.min(r.count,A.slots);return e-t>=n+A.pageOthers?0:Math.max(n-t,0)}function qi(r){return 1n<<BigInt(r)}function $h({level:r,start:e}){return e+qi(r)}function $w(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%qi(s+1)===0n&&n+qi(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
qi(s)}return t}var ar=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?$h(e):0n}root(){let e=$e;for(let t of this.peaks)e=t.root??=E.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:E.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=$w(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map($h).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function Kh(r,e,{position:t,peaks:n,...s}){let o=ar.EMPTY.fill(t,n);return g(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Ys(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function bt(r){return{stream:r.stream,position:r.position,id:E.commit(r)}}function cr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function dn(r){return r.tenure+(r.class==="\
Seal"?1:0)}function zh(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=E.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:dn(e),time:i}}function Bf(r,e,t,n){return g(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),g(E.state(n)===e.state,"Link.Roots"),zh(r,e,t,n)}function Vh(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;g(o,"Link.Peaks");let i=s.reduce(Gh,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(g(n.value.time>=r.time,"Link.Time"),Bf(r.group,n.value,o,i))}function Wh(r,e){
g(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";g(!o||qs(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Ui(e.entry.content):"Message",a=i==="Message"||i==="Pu\
rge",c=o?e.changes:[];g(i!=="Message"||c.length===0,"Link.Roots");let f=zw(r.roots,c),l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.
tenure:r.tenure,time:e.time,class:i,messages:r.messages+(a&&r.messages<2n**64n-1n?1n:0n),state:E.state(f),author:o?Hi(e.entry):e.author,entry:o?Vn(t,{stream:n,entry:e.entry}):e.entry};return{header:l,
tip:zh(t,l,s,f)}}var Kw=["Settings","Roster","Bans","Invites"];function zw(r,e){let t=r,n=-1;for(let s of e){let o=Kw.indexOf(s.kind),i=Gh(t,s);g(o>n&&E.state(i)!==E.state(t),"Link.Roots"),[t,n]=[i,o]}
return t}function Gh(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{
...r,invites:e.value}}}function $i(r,e,t=E.statement){let n=r.tenures[e.value.tenure];return g(n,"Tenure"),g(e.value.group===r.group&&xt(n.key,t,e),"Signature"),e}function Ki(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&xt(t,E.flatStatement,e);return $i(r,e,n?E.flatStatement:E.statement)}function br(r,e,t){g(t.value.tenure===r.current.number,"Tenure");let n=$i(r,t);return g(n.value.request===e,"\
OtherRequest"),n}function Xh(r,e,t){g(t.kind==="Verdicts","Shape");let n=br(r,E.submit(e),t.value),{verdicts:s}=n.value;g(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Ir(c.value);g(c?.kind==="Committed","Shape");let f=c.value;g(f.stream===i.stream&&f.entry===Vn(r.group,i),"Receipt"),g(f.class===Ui(i.entry.content)&&f.author===Hi(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return g(l,"Receipt"),{...bt(f),position:Pe(l,f.position)}});return{statement:n,results:o}}function $r(r,e,t){g(t.kind==="Verdicts","Shape");let n=br(r,E.ask(e),t.value),
{heads:s,verdicts:o}=n.value;return g(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function zi(r,e,t){let{statement:n,verdict:s}=$r(r,e,t);return g(s?.kind==="Refused"||s?.kind==="Ha\
ndoff","Shape"),{statement:n,verdict:s}}function es(r,e,t){g(t.kind==="Verdicts","Shape");let n=br(r,E.ask(e),t.value);return g(n.value.verdicts.length===0,"Shape"),{statement:n}}function Gt({value:r}){
let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[bt(t.value)]:[]);return[...r.heads,...e]}function Yh(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,$r(r,e,t)];g(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(A.ownSlots)];return g(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function If({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function Zh(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?If(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Be(o.evidence)}var Qh=R({commits:U,messages:U});function kr(r){return{commits:r,messages:r}}function ed(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>we(c)===we(a)?c+1n:a,i);switch(e){case"Full":return{commits:n,messages:vr(
n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:vr(i,o(r.messages))}}}}function td(r,e){return e&&
r!=="Full"?"Messages":"Full"}function rd(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Cf({commits:r,messages:e},t){return{commits:_t(r,t),messages:_t(e,t)}}function nd({
commits:r,messages:e},t){return{commits:vr(r,t),messages:vr(e,t)}}function Hf(r,e){return typeof r=="bigint"?_t(r,e):r&&Cf(r,e)}function sd(r,e){return typeof r=="bigint"?e.renumbered(r):r&&{commits:e.
renumbered(r.commits),messages:e.renumbered(r.messages)}}function Nf(r,e,t){return Jh(e,r)?t:Jh(t,r)||Vw(e,r)?e:od(e,t)}function Jh(r,e){return typeof r!="object"||typeof e!="object"?r===e:r.commits===
e.commits&&r.messages===e.messages}function Vw(r,e){if(r===void 0||e===void 0)return typeof e=="object";let t=n=>typeof n=="bigint"?kr(n):n;return t(r).commits<t(e).commits||t(r).messages<t(e).messages}
function od(r,e){return r===void 0||e===void 0?r??e:typeof r=="bigint"?typeof e=="bigint"?vr(r,e):od(e,r):typeof e=="bigint"?r.messages>e?r:e:{commits:vr(r.commits,e.commits),messages:vr(r.messages,e.
messages)}}function _t(r,e){return r<e?r:e}function vr(r,e){return r>e?r:e}var Ww=1024,Zs=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.
streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),typeof t=="object"?this.streams.set(e,t):this.streams.delete(e),typeof t!="bigint"))return;this.left.set(e,t);let[
n]=this.left.keys();n&&this.left.size>Ww&&this.left.delete(n)}saved(){return{cursors:[...this.streams],left:[...this.left]}}},Uf=class extends Zs{kept;constructor(e){super(),this.kept=e;let{cursors:t,
left:n}=e.saved();for(let[s,o]of[...n,...t])this.set(s,o)}move(e,t){this.kept.set(e,Nf(this.progress(e),this.kept.progress(e),t)),this.set(e,t)}},ts=class{kept=new Zs;session=null;isCleared=!1;rewinds=new Map;openSession(){
return this.isCleared=!1,this.session=new Uf(this.kept),this.session}clear(){[this.kept,this.isCleared]=[new Zs,!0]}rewind(e,t){this.rewinds.set(e,_t(t,this.rewinds.get(e)??t));for(let n of[this.kept,
this.session])n?.set(e,Hf(n.progress(e),t))}merge({cursors:e,left:t}){if(this.isCleared)return;let{kept:n}=this;for(let[s,o]of[...t,...e]){let i=this.rewinds.get(s);n.set(s,Nf(void 0,n.progress(s),i===
void 0?o:Hf(o,i)))}}saved(){return{...this.kept.saved(),isResumed:this.kept.isResumed}}};var id="/v1/client",Vi=class extends Error{};function Gw(r){let{value:e,additions:t}=Ul(Xl,r),n=t.get(Go);try{return n?{...e,staples:Ze(eu,n)}:e}catch{return e}}async function*ad(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Bt(Xw(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),g(s<=A.frameBytes,"Malformed")):(yield Gw(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function Xw(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var Pf={first:350,margin:100,page:1e4},pn=A.statusPeriodMs*1.5,Wi=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Pf.page-pn:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Pf.margin):Pf.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},Gi=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[f,l]=[0,!1];try{let u=ad(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,w)=>{let p=performance.now()+d+pn-A.statusPeriodMs,b=()=>Math.max(p,this.heardAt+pn),y=async k=>{for(let M=-1;M!==f;await w(k))
await ht(v=>[Bi(b,()=>o.timeoutMs(),v),m(v)],1/0,k),M=f},x=await ht(k=>[u.next(),y(k)],1/0,t.signal);if(!x)throw new Error("the tail fell silent");return x.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw Jn(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new et(i,u,f>0)}}};var cd={bytesPerSecond:16e3,mostSeconds:4},Yw=256,rs=class extends Error{},Xi=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=Yw&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Js(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Js=class r{transport;server;addresses;isCrowded;path=new Wi;preferred;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s,this.preferred=
Math.floor(Math.random()*n.length)}at(e){return new r(this.transport,this.server,[e])}avoid(e){this.addresses[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.addresses.length)}disconnect(e=this.
addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){let n=t.wanted?[ce(me(ft,st),[Go,ce(Ql,t.wanted)])]:[],s=Mt(Uint8Array.of(ms),ce(Zl,e),...n),o=new Set,i=async a=>{
for(let c=performance.now()+fd(s);;c=performance.now())await this.untilSilent(o,()=>c+pn,t,a),t.silent?.()};try{return await ht(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),
t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.addresses.slice(this.
preferred),...this.addresses.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(({address:x})=>x===y)),w;if(m!==void 0){let y=((o.rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),x=c?1/0:this.
isCrowded&&!f||a==="history"?pn:y-o.timeoutMs(),k=performance.now()+fd(e)+x,M=new Gi(o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(M),w=M}else if(t.size>0)l.clear(),w={dueAt:performance.
now()+zn(++h,2*A.statusPeriodMs),isLate:!1};else throw new se([...l.values()]);let p=y=>this.untilSilent(t,()=>w.dueAt,n,y),b=await ht(y=>[...[...t].map(x=>x.outcome.then(()=>x)),p(y)],1/0,s);if(b){let y=await b.
outcome;if(t.delete(b),!(y instanceof et))return this.win(y,t);if(this.avoid(b.address),l.set(b.address,y),c&&y.wasHeard||y.cause instanceof Vi)throw new se([...l.values()])}else m!==void 0&&([w.isLate,
u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.max(c+pn,this.transport.inLineUntil?.(this.server,a)??0);return Bi(()=>Math.max(t(),...[...e].map(o)),()=>this.
path.timeoutMs(n),s)}win(e,t){this.preferred=this.addresses.indexOf(e.address);for(let{own:n,address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(
new rs);this.disconnect([s])}return e}};function fd({length:r}){return Math.min(Math.floor(r/cd.bytesPerSecond),cd.mostSeconds)*1e3}function Yi(r){if(r.kind==="Problem")throw Jn(r.value);return r}async function jt(r,e,t,n){
let s="Silent",o=()=>{s="Waiting"};try{return await ht(a=>[r({signal:a,isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new et(`${n?.addresses}`,"no answer")]}}catch(i){
let a=i instanceof se?i.errors:[new et(`${n?.addresses}`,i)];return{outcome:a.some(({cause:f})=>tt(f,"Busy")||tt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var ld=32,Zw=200n,Er=2n**64n-1n,Qs=R({stream:S,position:U,id:S,tenure:L}),Zi=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Er&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Zw);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var Jw=256,Qw=65536,Df=4096,hd=R({record:S,position:U}),eg=R({place:hd,time:L,addressed:Ct,bytes:L}),dd=R({numberings:T(me(S,R({losses:T(U),base:U}))),aside:T(me(hd,Qs)),own:T(eg)});function pd(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var Ji=({addressed:r})=>r.entry.content.kind==="Message",eo=({addressed:r,position:e})=>`${r.stream} ${e}`,ns=({addressed:r,place:e})=>eo(
{addressed:r,position:e.position});function tg(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var Qi=class{numberings=new Map;aside=[];own=[];dropped=new Set;numbering(e){
return this.numberings.get(e)??un.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:ce(Ct,s).length})}keep(e){let{stream:t,entry:n}=e.addressed,s=i=>i.place.position!==
e.place.position||i.addressed.stream!==t;this.drop(i=>i.addressed.entry.signature===n.signature&&s(i)),this.own=this.own.filter(s),this.forgetPurged(t,n.content),this.own.push(e);let o=this.own.reduce(
(i,a)=>i+a.bytes,0);for(;this.own.length>Jw||o>Qw;)o-=this.own.splice(Math.max(this.own.findIndex(Ji),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(ns(t));this.own=this.own.
filter(t=>!e(t));for(let t of[...this.dropped].slice(0,-Df))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===
o.stream);i&&this.noteOwn(e.current.record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){
["Purge","Retract","Expire"].includes(t.kind)&&this.drop(n=>Ji(n)&&n.addressed.stream===e&&tg(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.
record,position:Pe(s,n.position)},n])}this.aside=this.aside.slice(-Df)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&ud(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(
c)));let o=this.numbering(t),i=o.parting(n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){
return this.own.flatMap(({place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===Pe(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(
({record:l})=>l===n.record)+1);return(a?!ud(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(Ji(n))-Number(Ji(s)))}find(e,t){
return this.lost(e).find(n=>eo(n)===eo(t))}dismiss(e){this.drop(t=>ns(t)===eo(e))}replace(e,t){this.own=this.own.map(n=>ns(n)===eo(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],
aside:this.aside,own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new un(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));
this.aside=[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-Df);let o=new Map(this.own.map(a=>[ns(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(ns(a))??-1);for(let a of n)
i(a)&&!this.dropped.has(ns(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function ud({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var rg=5e3,ea=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null}){[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.
wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[Ff(s),s]));this.hints=[...n.values()].slice(0,A.hints),this.changed()}get card(){
return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,
records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){
return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),e.card);let s=this.chain?.contest(n.chain);
if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new or;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(
n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&Wt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new qr(n.evidence)}merged(e){try{return Xn.merge(this.group,this.
chain,e)}catch(t){throw t instanceof _e&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has been left"):t}}take(e,t){this.hasChangedBranch||=
this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&pd(s,e)&&(this.
breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.
serial??-1n)){let i=Ph(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Ff(t)===Ff(e))?this.hints:[...this.hints.slice(0,A.
hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){
let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,
...i,tenure:o,hints:n,certificate:t.credential},c=E.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(E.lookup,a)}),this.signedLookup.lookup}async locate(){let{
home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.sourceLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw Fi(t)}sourceLinks(){return this.sources().
map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.
held},s=Yi((await e.call(n,t)).first);if(g(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new or}async askOnce(e){let t=Math.min(rg,this.user.timeLimitMs),{errors:n}=await jt(
({signal:s})=>this.ask(e,{signal:s}),t,ae(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function Ff({server:r,addresses:e}){return`${r}@${e}`}function md(r,e,t){let{statement:n,verdict:s}=$r(r,e,t);return g(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Wt),"Shape"),{statement:n,verdict:s}}function wd(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,$r(r,e,t)];return g(n.kind==="HandOff","Shape"),g(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}var jf=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function Xt({user:r},e){return r.links.
to(e.server,[e])}function ta({directory:r}){if(!r.authority)throw new se([]);return r.authority}async function fr({directory:r}){return r.chain??r.locate()}async function qt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},md,{signal:ae()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Kr(r,ta(r))),{chain:a,homes:o}}async function Kr({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await wt(t,s,"Chain",r.timeLimitMs)).value,t.server)}function mn({
key:r},e){if(e.owner!==r.public)throw new ee("NotAllowed");return e}function Yt(r,e){let{first:t,phrase:n}=r.key;if(mn(r,e).provisions.owner_key===t.public)return t;if(!n)throw new it("NeedsPhrase");return n.
recovery()}function ra({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function to({group:r,last:e,records:t}){if(t.length>=A.records)throw new jf;return{version:Qt,group:r,
previous:e}}async function ss(r,e,t,n){let s=Yt(r.user,e).signed(E.amendment,{...to(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s};return Kr(r,ta(r),o)}var qf=2e3;async function ro(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await Kr(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await ss(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new ee("StaleChain")}async function $f(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:ae()}),e.member.role==="Owner"&&await ro(r))}async function gd(r,e){r.user.key.certificate&&await ht(()=>[$f(r,e).
catch(()=>{})],qf,ae())}var ng={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Kf=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${ng[t]}`),this.position=e,this.reason=t}};async function yd(r,e,t,n){let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=l=>new Kf(n,l);if(n<a.position(
o.floor)){let[l]=await r.own(t,a.index(n));if(!l||a.position(l[0])!==n)throw c("BelowFloor");return{kind:"Retract",position:n,salt_hash:l[1]}}if(s[0]?.position!==n)throw c(n>a.position(i.head.position)?
"PastHead":"Lost");let{entry:f}=s[0];if(!f||qs(f))throw c("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))throw c("NoMessage");if(f.author!==e)throw c("NotOwn");return{kind:"R\
etract",position:n,salt_hash:E.salt(f.salt)}}var na=class{addHint(e){if(!Wt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(ae()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}async create(e,t="SinceJoin"){let{user:n}=this.parts,
s={name:n.name,home:n.home?.server??null};await this.write(this.id,{kind:"Create",name:e,history:t,profile:s}).catch(async o=>{if(!(o instanceof ee&&o.refusal==="NoAccess")||(await this.snapshot()).streams.
length===0)throw o}),await ro(this.parts).catch(()=>{})}async createCircle(e,t="SinceJoin"){let{entry:n}=await this.sign($e,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:Ks(this.
id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw Ft(s,o);return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(
`a link invites to 1 to ${A.entries} streams`);if(!(n>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=await qt(this.parts),i={expires:Math.min(await this.time()+Math.
ceil(n),2**32-1),uses:s},c=[...new Set(e)].sort((u,h)=>+(h===this.id)-+(u===this.id)).map(u=>[u,new yt]),f=c.map(([u,h])=>this.write(u,{kind:"Invite",key:h.public,terms:i})),l=(await Promise.allSettled(
f)).filter(u=>u.status==="rejected");if(l[0])throw l.length<f.length?new hn(l[0].reason):l[0].reason;return xd(this.parts,o,c.map(([u,h])=>[u,h.exportSeed()]))}async link(e){return xd(this.parts,await qt(
this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateIn\
vite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(
e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.write(e,await yd(this,this.parts.user.key.public,e,t))}purge(e,t){return this.write(
e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.
write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"Set\
Home",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function xd({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,
f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),l=f.filter((u,h)=>f.findIndex(({server:d})=>d===u.server)===h);return Si({group:o,tenure:i.number,hints:l.slice(
0,A.hints),invites:s,last:a})}var sa={alone:1e4,relayed:6e5};function sg({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=sa;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function bd(r,e){let[t,n]=[sg(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function vd(r,e){let t=e-r*1e3;return Math.abs(t)<sa.alone?Math.max(t,0):null}function kd({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>E.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,E.vouchLeaf(t));return o.has(t)?[r,E.vouch({witness:r,time:e,root:a}),s]:null}var oa=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):ia()}};function ia(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var og=1e3,Ed=["Soon","One","Now"],ig=1e4,Sd={least:30,most:3600},Ad=R({first:L,last:L});function Od({first:r,last:e}){return Math.min(Math.max(e-r,Sd.least),Sd.most)}function ag(r,e){return{first:r?Math.
max(r.first,e-2*Od(r)):e,last:e}}function cg(r){let e=ia()-r.last;return e>=0&&e<Od(r)}var no=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},aa=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Ed):[]).map(({server:a})=>a).slice(0,Xo);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Ed).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?vd(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=kd(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await gi(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await Kn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(og,n/2),s);let[{silences:i},a]=[this.directory,ia()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,ag(i.get(c),a));this.answered=new no}heard(e,t){this.asked.
set(e,{at:new no(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(bd(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new no,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=jt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),ig,ae(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&cg(s))&&(o.awaited=a),this.asked.set(e,o)}};var Md=5,Rd={group:S,chain:$t,hints:T(Ke)},Td={...Rd,heads:T(Qs),receipts:T(Qs),cursors:T(me(S,Qh))},_d={...Td,isResumed:Ve,left:T(me(S,U))},Ld={..._d,own:T(S),statements:T(oe(er)),unused:L,silences:T(
me(_,Ad))},Bd=R({...Ld,losses:dd}),fg=R(Ld),Id={numberings:[],aside:[],own:[]},lg=R(_d),ug=R(Td),hg=R({...Rd,heads:T(Br),cursors:T(me(S,U))});function so({heads:r,receipts:e,own:t,statements:n}){let s=new Map(
n.flatMap(a=>Gt(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function Cd(r){
return qn.encode(ce(me(ft,Bd),[Md,{...r,unused:0}]))}function Vf(r){try{let e=qn.decode(r.trim());if(e[0]===Md)return Ze(Bd,e.subarray(1));if(e[0]===4)return{...Ze(fg,e.subarray(1)),losses:Id};if(e[0]===
3)return zf(Ze(lg,e.subarray(1)));if(e[0]===2){let t=Ze(ug,e.subarray(1));return zf({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ze(hg,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i===
"Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=t.cursors.map(([i,a])=>[i,kr(a)]);return zf({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("thi\
s is not a saved group, or it is from another version")}function zf(r){return{...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],losses:Id}}var Hd=72,dg=A.deadlineS-60;function Nd({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}async function Ud(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},es,{signal:ae()});a();let{heads:c,receipts:f}=so(s.saved()),l=f.toSorted((p,b)=>(b.statement?.value.time??0)-(p.statement?.
value.time??0)),u=[...c,...l].filter(p=>p.tenure===t&&p.id!==$e),[h,d]=[[],new Set],m=A.mandateHeads*Hd;for(let{stream:p,statement:b}of[{stream:o.group,statement:i.answer.statement},...u]){if(b?.value.
tenure!==t||d.has(p))continue;let[y,{length:x}]=[pg(b.value,n.time.guess()),ce(oe(er),b)];if(!(!y.includes(p)||x>m)){m-=x;for(let k of y)d.add(k);if(h.push(b)===A.mandateStatements)break}}let w=new Set(
h.flatMap(Gt).map(({id:p})=>p));return{...e,statements:h,heads:u.filter(({id:p})=>!w.has(p)).slice(0,m/Hd)}}function pg({heads:r,verdicts:e,request:t,tenure:n,time:s},o){let i=t?r.map(({stream:c})=>({
stream:c,time:s})):[],a=e.flatMap(c=>c.kind==="Committed"&&c.value.tenure===n?[c.value]:[]);return[...i,...a].filter(c=>o<=c.time+dg).map(({stream:c})=>c)}var ca=5e3,mg=1024;async function oo(r,e,t){try{return await t()}catch(n){if(n instanceof se&&await Gf(r,e))return t();throw n}}async function Gf(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&Fd(r,t.number,e,ae())}async function Pd(r,e,t,n){do await sr(ca,n);while(!await Fd(r,e,t,n))}async function Dd(r,e,t){return(await Wf(r,Xt(r,t),e,null,ae()))?.kind==="Parcel"}async function Fd(r,e,t,n){
let{user:s,directory:o}=r,i=o.chain?.tenures[e-1]?.server;if(!i)return!1;let a=s.cards.get(i)?.value,c=[...a?[{...a.hint,web:a.web}]:[],...o.savedHints],f=null;for(let l=0;l<mg;l++){let u=await Wf(r,Xt(
r,t),e,f,n);if(u?.kind==="Chain")return o.learn(u.value,t.server).tenures[e]?.server===t.server;if(u?.kind!=="Parcel")break;let h=await Wf(r,s.links.to(i,c),e-1,u.value,n);if(h?.kind!=="Parcel")break;
f=h.value}return!1}async function Wf(r,e,t,n,s){let o=await fr(r),i={server:e.server,group:o.group,tenure:t,parcel:n},a={kind:"Deliver",value:Yt(r.user,o).signed(E.delivery,i)};return(await ht(f=>[e.call(
a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+ca,s))?.first??null}function ye(r,e){return r<<e|r>>>32-e}function Xf(r,e,t,n,s){let o=Fc(r,e,!1);if(e&&(Hr(o,t)||Hr(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Hr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var jd=4194304,At=1/4194304,wg=1/4294967296;function qd(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*At),r[e+o]=i-t*jd}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*At),r[e]=s-t*jd;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function gg(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,qd(r,12)}function Yf(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],w=r[12],p=r[13],b=r[14],y=r[15],x=r[16],k=r[17],M=20*l,v=20*u,P=20*h,H=20*
d,X=20*m,K=20*p,z=20*b,Y=20*y,Z=20*x,$=20*k;for(let V=0;V<t;V+=8){let O=e[V],I=e[V+1],C=e[V+2],W=e[V+3],J=e[V+4],ne=e[V+5],re=e[V+6],ve=e[V+7];n+=O&4194303,s+=(O>>>22|I<<10)&4194303,o+=(I>>>12|C<<20)&
4194303,i+=C>>>2&4194303,a+=(C>>>24|W<<8)&4194303,c+=W>>>14|262144;let Ie=J&4194303,We=(J>>>22|ne<<10)&4194303,Ce=(ne>>>12|re<<20)&4194303,je=re>>>2&4194303,nt=(re>>>24|ve<<8)&4194303,Ye=ve>>>14|262144,
Ot=n*w+s*$+o*Z+i*Y+a*z+c*K+Ie*f+We*X+Ce*H+je*P+nt*v+Ye*M,hr=n*p+s*w+o*$+i*Z+a*Y+c*z+Ie*l+We*f+Ce*X+je*H+nt*P+Ye*v,Mr=n*b+s*p+o*w+i*$+a*Z+c*Y+Ie*u+We*l+Ce*f+je*X+nt*H+Ye*P,Zr=n*y+s*b+o*p+i*w+a*$+c*Z+Ie*
h+We*u+Ce*l+je*f+nt*X+Ye*H,kn=n*x+s*y+o*b+i*p+a*w+c*$+Ie*d+We*h+Ce*u+je*l+nt*f+Ye*X,En=n*k+s*x+o*y+i*b+a*p+c*w+Ie*m+We*d+Ce*h+je*u+nt*l+Ye*f,Sn=Ot*At|0,An=hr*At|0,On=Mr*At|0,Mn=Zr*At|0,nc=kn*At|0,sc=En*
At|0,wo=(Ot&4194303)+sc*20,go=(hr&4194303)+Sn,yo=(Mr&4194303)+An,Jr=(Zr&4194303)+On,xe=(kn&4194303)+Mn,be=(En&4194303)+nc;n=(wo&4194303)+(be>>>22)*20,s=(go&4194303)+(wo>>>22),o=(yo&4194303)+(go>>>22),
i=(Jr&4194303)+(yo>>>22),a=(xe&4194303)+(Jr>>>22),c=(be&4194303)+(xe>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function fa(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,w=20*l,p=20*u,b=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),x=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),M=r[4]+((n>>>24|s<<8)&4194303),v=r[5]+(s>>>14|o),P=b*i+y*p+x*w+k*
m+M*d+v*h,H=b*a+y*i+x*p+k*w+M*m+v*d,X=b*c+y*a+x*i+k*p+M*w+v*m,K=b*f+y*c+x*a+k*i+M*p+v*w,z=b*l+y*f+x*c+k*a+M*i+v*p,Y=b*u+y*l+x*f+k*c+M*a+v*i,Z=P*At|0,$=H*At|0,V=X*At|0,O=K*At|0,I=z*At|0,C=Y*At|0,W=(P&4194303)+
C*20,J=(H&4194303)+Z,ne=(X&4194303)+$,re=(K&4194303)+V,ve=(z&4194303)+O,Ie=(Y&4194303)+I;r[0]=(W&4194303)+(Ie>>>22)*20,r[1]=(J&4194303)+(W>>>22),r[2]=(ne&4194303)+(J>>>22),r[3]=(re&4194303)+(ne>>>22),
r[4]=(ve&4194303)+(re>>>22),r[5]=(Ie&4194303)+(ve>>>22)}function Zf(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&gg(r)}function $d(r,e,t,n){qd(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let w=c+u;u=w>>>22,w&=4194303;let p=f+u;u=p>>>20,p&=1048575;let b=-u,y=~b;s=s&y|l&b,o=o&y|h&b,i=i&y|d&b,a=a&y|m&b,c=c&y|w&
b,f=f&y|p&b;let x=0;for(let k=0;k<4;k++){x=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(x*wg);let v=x|0;t[n+k*4]=v,t[n+k*4+1]=v>>>8,t[n+
k*4+2]=v>>>16,t[n+k*4+3]=v>>>24}}function io(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],w=e[5],p=e[6],b=e[7],y=s,x=t[0],k=t[1],M=t[2],v=i,P=a,H=c,X=f,K=l,z=u,Y=h,Z=d,$=m,V=w,O=p,I=b,C=y,W=x,J=k,
ne=M;for(let ve=0;ve<o;ve+=2)v=v+K|0,C=ye(C^v,16),$=$+C|0,K=ye(K^$,12),v=v+K|0,C=ye(C^v,8),$=$+C|0,K=ye(K^$,7),P=P+z|0,W=ye(W^P,16),V=V+W|0,z=ye(z^V,12),P=P+z|0,W=ye(W^P,8),V=V+W|0,z=ye(z^V,7),H=H+Y|0,
J=ye(J^H,16),O=O+J|0,Y=ye(Y^O,12),H=H+Y|0,J=ye(J^H,8),O=O+J|0,Y=ye(Y^O,7),X=X+Z|0,ne=ye(ne^X,16),I=I+ne|0,Z=ye(Z^I,12),X=X+Z|0,ne=ye(ne^X,8),I=I+ne|0,Z=ye(Z^I,7),v=v+z|0,ne=ye(ne^v,16),O=O+ne|0,z=ye(z^
O,12),v=v+z|0,ne=ye(ne^v,8),O=O+ne|0,z=ye(z^O,7),P=P+Y|0,C=ye(C^P,16),I=I+C|0,Y=ye(Y^I,12),P=P+Y|0,C=ye(C^P,8),I=I+C|0,Y=ye(Y^I,7),H=H+Z|0,W=ye(W^H,16),$=$+W|0,Z=ye(Z^$,12),H=H+Z|0,W=ye(W^H,8),$=$+W|0,
Z=ye(Z^$,7),X=X+K|0,J=ye(J^X,16),V=V+J|0,K=ye(K^V,12),X=X+K|0,J=ye(J^X,8),V=V+J|0,K=ye(K^V,7);let re=0;n[re++]=i+v|0,n[re++]=a+P|0,n[re++]=c+H|0,n[re++]=f+X|0,n[re++]=l+K|0,n[re++]=u+z|0,n[re++]=h+Y|0,
n[re++]=d+Z|0,n[re++]=m+$|0,n[re++]=w+V|0,n[re++]=p+O|0,n[re++]=b+I|0,n[re++]=y+C|0,n[re++]=x+W|0,n[re++]=k+J|0,n[re++]=M+ne|0}var Sr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),vt=new Uint32Array(8),Zt=new Uint32Array(3),zr=new Uint32Array(4),yg=zr.subarray(1),Vr=new Uint8Array(64),Ue=new Uint32Array(Vr.buffer),
Jd=new Uint8Array(4096),Kd=new Int32Array(Jd.buffer),Ar=new Float64Array(18),wn=new Uint32Array(4),Jf=new Uint8Array(16);function rt(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var xg=4294967294*64;function zd(r){if(r>xg)throw new Error("arx: counter overflow")}function Vd(r,e,t){r.length!==32&&ut(r,32,"arx key");for(let n=0;n<
8;n++)vt[n]=rt(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)zr[n]=rt(e,n*4);io(Sr,vt,yg,Ue,zr[0]),vt[0]=Ue[0]-Sr[0]|0,vt[1]=Ue[1]-Sr[1]|0,vt[2]=
Ue[2]-Sr[2]|0,vt[3]=Ue[3]-Sr[3]|0,vt[4]=Ue[12]-zr[0]|0,vt[5]=Ue[13]-zr[1]|0,vt[6]=Ue[14]-zr[2]|0,vt[7]=Ue[15]-zr[3]|0,Zt[0]=0,Zt[1]=rt(e,16),Zt[2]=rt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");Zt[0]=rt(e,0),Zt[1]=rt(e,4),Zt[2]=rt(e,8)}}function Wd(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(tr&&((r.byteOffset|e.byteOffset)&3)===0){let i=Es(r),a=Es(e),c=n/4;for(let f=0;f<
c;f+=16,s++){io(Sr,vt,Zt,Ue,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^Ue[l]}}else for(let i=0;i<n;i+=64,s++){io(Sr,vt,Zt,Ue,s),tr||As(Ue);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Vr[a]}let o=t-n;if(o>0){io(Sr,vt,
Zt,Ue,s),tr||As(Ue);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Vr[i]}}function Gd(r){let e=r.length,t=0;if(e>=128&&tr){let o=e-e%32;if((r.byteOffset&3)===0)Yf(Ar,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Jd.set(r.subarray(t,t+i)),Yf(Ar,Kd,i>>>2),t+=i}Kd.fill(0)}}let n=e-e%16;for(;t<n;t+=16)fa(Ar,rt(r,t),rt(r,t+4),rt(r,t+8),rt(r,t+12));let s=e-n;if(s>0){Ue.fill(
0,0,4);for(let o=0;o<s;o++)Vr[o]=r[n+o];fa(Ar,rt(Vr,0),rt(Vr,4),rt(Vr,8),rt(Vr,12))}}function Xd(r,e,t,n,s){let o=e?e.length:0,i=tr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)wn[a]=rt(s,16+a*4)>>>
0;Zf(Ar,rt(s,0),rt(s,4),rt(s,8),rt(s,12),i)}else io(Sr,vt,Zt,Ue,0),wn[0]=Ue[4],wn[1]=Ue[5],wn[2]=Ue[6],wn[3]=Ue[7],Zf(Ar,Ue[0]|0,Ue[1]|0,Ue[2]|0,Ue[3]|0,i);o>0&&Gd(e),r.length>0&&Gd(r),fa(Ar,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),$d(Ar,wn,t,n)}function Yd(r){vt.fill(0),Zt.fill(0),zr.fill(0),Ue.fill(0),Ar.fill(0),wn.fill(0),r&&Jf.fill(0)}function Zd(r){return r===
void 0?void 0:ut(r,void 0,"AAD").subarray(0,r.length)}function bg(r){return(e,t,n,...s)=>(Os(s,!0),{encrypt(o,i){let a=Zd(n),c=o.length;zd(c);let f=Xf(c+16,i,e,t,a),l=f.subarray(0,c);try{Vd(e,t,r);let u=o;
return i&&Hr(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),Wd(u,l),Xd(l,a,f,c),f}finally{Yd(!1)}},decrypt(o,i){let a=Zd(n),c=o.length-16;zd(c);let f=Xf(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(Vd(e,t,r),Xd(l,a,Jf,0),!Qo(u,Jf))throw new Error("invalid tag");let h=l;return i&&Hr(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),Wd(h,f),f}finally{Yd(!0)}}})}var Qd=ei({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},bg(!1));var vg="00".repeat(64),kg=me(S,T(De));function ua(r){return{...r,entries:r.entries.slice(0,1)}}var la=class{to;#e;#t;constructor(e,t=new yt){this.to=e,this.#e=t.public;try{let n=cn.utils.toMontgomerySecret(
He(t.exportSeed()));this.#t=qe(zu.getSharedSecret(n,cn.utils.toMontgomery(He(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return ua(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:vg}}:c),s=ce(kg,[E.submit({...e,entries:n}),t]),o=E.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Qd(He(o),new Uint8Array(12)).
encrypt(Mt(ce(L,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function ep(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,E.appointment([r,e]),t],[e,E.certificate({user:r,number:n,key:s}),o]]}function tp({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?ep(r,i):[],...e.kind==="Certify"?ep(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}var Eg={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function ha(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[Eg[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||Gn(e)===r.heir)?{...r,heir:null}:r}function Sg(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Qf(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+we(n)-we(t),0n)>A.purgePositions}function da(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function rp(r,e,t){return r.closed&&Sg(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&Qf(e)?"Guarded":null}var pa=r=>[`Owner ${r}`,`Moderator ${r}`];function ma({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Qf(e)?`Eraser ${r}`:da(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function np(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function sp({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?pa(r):[...pa(r),"Floor"];if(e.kind==="PassOwnership")return pa(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:zs(e)?["Floor"]:[]}function Ag(r,{
joined:e,joined_at:t}){return sp(r).includes("Floor")&&Th(r)<e&&r.deadline<=t+A.deadlineS}function op(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=Ih(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[ma(p)]:[]);if(t?.floor&&l==="Full"&&g(s.some(p=>Ag(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(pa));l===null&&m.add("Unguarded");let w=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:b,content:y},x]=[p,sp(p)],k=()=>c?Ks(o,p)===e:b===f?.owner,M=y.kind==="PassOwnership"&&c&&w.has(b);g(x.length>0&&(y.kind==="Create"?k():M||np(m,ma(p))),"\
Warrant");for(let v of x)m.add(v)}g(h.every(p=>np(m,p)),"Warrant")}function wa({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*el(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function ip(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function tl({entry:r},e){g(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var Wr=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n){g(n!=="Full"&&!this.isOwedASlot,"Skipped");let s=Vh(e,t);this.isOwedASlot=t.last.kind==="Id",g(s.stream===e.stream,"Head"),g(s.tenure===e.tenure,"Tenure");let o=s.messages===e.
messages||n==="Heads"&&s.messages>e.messages;return g(o&&s.roots.settings===e.roots.settings,"Skipped"),s}link(e,t,n=A.slots){return this.linkEach(e,[...el(new Bt(t),n+1)],n)}linkEach(e,t,n){g(t.length>=
1&&t.length<=n,"Range");let s=e,o=t.map(i=>{g(i,"Malformed");let a=Ze(Vl,i);g(!(this.isOwedASlot&&ip(a)),"Skipped"),this.isOwedASlot=!1;let c=Wh(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[f.tenure]];s=c.tip,g(l&&u,"Tenure");let[{stream:h,position:d},m,w]=[f,s.previous,s.roots.settings],p=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),b=f.class!=="Message"&&
f.class!=="Purge"&&!ip(a),y={stream:h,position:Pe(u,d),index:d,id:m,header:f,settingsRoot:w,isSkippable:b,changesRoster:p};if(a.kind==="Withheld")return{...y,entry:null,purge:Pe(u,0n)+a.purge};let{content:x}=a.
entry;if(x.kind==="Loss"){let k=u.copied!==null&&u.number>l.number;g(k&&x.first_lost===Pe(l,d),"Tenure")}return this.checkEntry(a.entry,f),{...y,entry:a.entry,purge:a.kind==="Full"?null:Pe(u,0n)+a.purge}});
return this.signed.push(...o),{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(g(e.version>=Tr&&e.version<=_n,"Malformed"),g(Bh(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&
g(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),g(!Vs(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.tenure+1];g(n.position===t.position&&n.previous===t.previous,
"Seal"),g(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n}){let[s,o]=[[],new Bt(t.slots)],i=Kh(this.chain.group,e,t.opening);for(let c of el(new Bt(n),1/0)){g(c,"Malformed");let f=Ze(
Ic,c),l=Math.min(Number(f.positions.start-i.tree.size),A.slots+1),u=this.linkEach(i,[...el(o,l)],A.slots-s.length);s.push(...u.commits),i=this.skip(u.tip,f,"Messages")}let a=this.link(i,o.take(o.left),
A.slots-s.length);return{tip:a.tip,commits:[...s,...a.commits],lastRun:i}}span(e,t,n=new Uint8Array){let{tip:s,commits:o}=this.walk(e.stream,{span:t,skips:n});return g(e.tree.descendsFrom(s.tree,t.closing),
"Head"),o}single(e,t){let[n,...s]=this.span(e,t);return g(n&&s.length===0,"Shape"),n}justify(e,t,n,s){g(n.purges.length<=s.length,"Shape");let o=n.purges.map(i=>this.single(e,i));rl(s,o);for(let i of o)
i.settingsRoot===e.roots.settings&&tl(i,t);return o}warrant(e,t,n,s){op(this.chain,e,t,n,s);for(let o of s)this.signed.push({stream:e,entry:o})}async finish(){let{group:e}=this.chain,t=new Set,n=this.
signed.flatMap(({stream:s,entry:o})=>o?tp(o,yr(e,s,o),t):[]);return g(await gi(n),"Author"),Hh}};function rl(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;
let s=t.get(n.purge-(n.position-n.index));g(s&&cp(s,n),"Withheld")}}function ap(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>ga(s,t));return n?{...t,entry:null,
purge:n.position}:t})}function gn({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:
null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function ga(r,e){return e.header.class==="Message"&&cp(r,e)}function cp(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||
r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&E.author([t.author,o.salt_hash])===s.author;case"Purge":return o.ranges.some(({start:i,
end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function fp(r,e,{head:t,known:n,page:s}){let o=s&&Og(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[bt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function Og(r,e,t){try{let{commits:n,lastRun:s}=new Wr(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(lp(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof _e)return null;throw n}}function lp(r,e){return e.
reduce((t,n)=>t.push(n),r)}function up({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[ar.EMPTY.fill(r.position,e),ar.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(bt(r).id).descendsFrom(
lp(a,s),o)}function ya({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function hp(r){let e=Ze(Cr,r),t=Xn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,w]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return g(m&&w,"Signatur\
e"),g(m!==w&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[Ki(t,e.first),
Ki(t,e.second)],d=e.kind==="Fork"?Mg(u,h):Rg(u,h,e.past),[m,w]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return g(d&&m&&m.loss===w?.loss,"NoConflict"),{stream:d.stream,position:Pe(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=Ki(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;g(a.kind==="Seal","NoConflict");let c=yr(t.group,o,i);g(i.author===t.tenures[s]?.
key&&Et(i.author,c,i.signature),"Signature");let f=Gt(n).find(u=>u.stream===o&&u.position>a.position);g(f,"NoConflict");let l=Pe(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function Mg(r,e){let t=Gt(e);return Gt(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function Rg(r,e,t){let n=bt(t.header),s=e.value.heads.some(o=>cr(o,
n))&&up(t);return Gt(r).find(o=>s&&ya(t,o))}var Tg=4096,xa=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(g(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function dp({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function pp(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var ba=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new xa(f?.retentionS,"Entry"),
h=new xa(f?.isFull,"Membership"),d=f?.root;for(let w of i){let[p,b]=[w.entry?.content,dp(w)];if(p?.kind==="Create")for(let x of[u,h])x.set(void 0);h.claim(pp(d,b)),b&&h.set(b.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=w.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),w.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(w.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(pp(d,y?.next))}this.edges.size>=Tg&&this.edges.clear();let m=dp(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var nl=A.slots,sl=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===nl)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,Gn(t)],u=ma(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");g(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},lr=class{entries=new Map;rights=new Map;deposed=new Map;settings=new ba;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new sl;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&Vs(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;g((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.size>nl&&this.entries.delete(this.entries.keys().next().value)}checkRight(e,{header:t,entry:n,stream:s,
id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Sc});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===
e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,f=n.author===e.tenures[t.tenure]?.key;g(_g(i,n,c)||f&&Lg(i,n),"Entry"),Ig(i,n)}i.last=o,i.roles.size>nl&&this.rights.delete(s)}}};function _g({
roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:rp(t,s,r.get(n)??"Member")?!1:da(s)?r.get(n)==="Owner":!Bg(s)||r.has(n)}function Lg({
roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function Bg(r){return r.kind==="Se\
t"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function Ig(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,Gn(e)];if(r.
rules=ha(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&
t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Re\
tentionS"&&(r.retentionS=s.value.value)}var Cg=4096,va=class{receipts=new Zi;disputed=new Map;hindsight=new lr;proof=null;heads=new Map;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of Gt(t))this.note(e,o,s,t);for(let o of n)this.note(e,
wa(o),s,null);for(let o of this.heads.keys()){if(this.heads.size<=Cg)break;this.heads.delete(o)}}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(
s.value,{...bt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||
n.stream!==s||n.position<=o?null:ce(Cr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],
a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?fp(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&ya(h,d)?[{first:d.statement,past:h}]:
[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=ce(Cr,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:hp(
l).tenures};return}catch(u){if(!(u instanceof _e))throw u}}}clear(){this.hindsight=new lr;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new lr,this.receipts.
remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;
let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new Be(m&&o?ce(Cr,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===
a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var mp=120,wp=2;function os(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var ka=class r{user;directory;router;sealer;ledger=new va;losses=new Qi;time=new oa;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+mp}isStale({entry:e}){
return e.deadline<this.time.guess()+mp/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,h=>{let{ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(w,p){if(p.kind!=="Verdicts"||p.value.value.verdicts[0]?.kind!=="Refused"){let x=await t(w,d,p);return{
statement:x.statement,value:x}}let{statement:b,verdict:y}=zi(w,d,p);if(g(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new ee(y.value);return{statement:b,refusal:Ir(y.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!os(f.refusal)||++a>wp))throw new ee(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return jo((await this.verdictsOn([e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.
current.key;return!t||e.entries.length<2?ua(e):(this.sealer?.to!==t&&(this.sealer=new la(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.
homeToBring(e,f),u={...this.address(f),nonce:zt(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(
f)?this.seal(u):u},verify:(d,m)=>Xh(d,h(m)?ua(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[
u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,Pe(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){
let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>
0;return{request:f,verify:(u,h)=>(l(h)?zi:es)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Ir(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:Lc(o,"Wr\
ongKey"),mayRead:!i};if(!os(i)||t===wp)throw new ee(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>zi(s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind===
"Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=zt(16),c=E.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"As\
k",ask:o.signed(E.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>Lh(s.content)===n?.server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{
group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,
chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,
{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=Yi(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let w=m.kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(w?.value.tenure??
i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)return null;if(!p||m.kind==="Chain")throw new or;return{answer:await t(p,m),chain:p,breaks:c}};
if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.length<=A.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{
kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var Hg={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},yn=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${Hg[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},ol=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function Sa(r,e,t){let{chain:n,homes:s}=await oo(r,e,()=>qt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await il(r,n,e);else{let a=Nd(r.user,s),c=t==="MoveDespiteLoss"?a:await Ud(r,a,n.current.number);i=await new Ea(r,n,e).carryOut(c)}r.directory.expect(0,[e]);try{return await oo(
r,e,()=>r.requester.learnTime(ae())),i}catch(a){throw o||a instanceof Be?a:new hn(a)}finally{await Ng(r,s)}}async function il(r,e,t){await new Ea(r,e,t,$e).ask(null,ae())}var Ea=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=Yt(e.user,t).signed(E.order,{...to(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new ee("StaleChain");if(n.copied!==null)throw new ee("StaleChain");return n}async ask(e,t){let[
{directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new ee("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.
ask(a,wd,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new yn(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(
null,ae());if(s.server===n.current.server)return this.outcomeOf(i,ae());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await ht(f=>[this.outcomeOf(i,f),Pd(t,o,s,f)],1/0,ae())}catch(c){
if(t.directory.tenure>=o||!gp(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof yn&&c.outcome.kind==="Declined"){if(tt(a,"Full"))throw new yn({kind:"NoRoom"});if(!(a instanceof ze))throw new yn(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=Yt(n.user,s).signed(E.mandate,i);return wt(Xt(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof se)return this.ask(null,t);throw n})}catch(n){if(gp(n)||n instanceof
Be)throw n;if(!(n instanceof se&&await Dd(this.parts,this.tenure,this.target)))throw new ol(n)}}};function gp(r){return r instanceof yn||r instanceof ee&&!os(r.refusal)}async function Ng(r,e){let[{user:t,
directory:n},s]=[r,await fr(r)];if(s.owner!==t.key.public)return;let o=[...n.sourceLinks(),...e.map(c=>Xt(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[
...i].map(([c,f])=>{let l=Yt(t,s).signed(E.endorsement,{server:c,group:s.group,chain:n.known});return jt(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),ca,ae())});await Promise.all(a)}async function Aa(r,e){e&&r.directory.expect(0,[e]);try{return await(e?oo(r,e,()=>al(r)):al(r))}catch{let t=e?Xt(r,e):ta(r);return ao(r,t,await Kr(r,t).catch(()=>fr(r)))}}async function ao(r,e,t,n=t){
let{user:s,directory:o}=r,i=Yt(s,t).signed(E.lossOrder,Ug(t,e.server,n)),[a,c]=[{skipped:0,records:t.records,card:null},ra(s,E.lossOrder(i.value))],f={kind:"Reopen",chain:a,order:i,cosignature:c},{value:l}=await wt(
e,f,"Chain",s.timeLimitMs).catch(d=>{throw tt(d,"Stopped")?new mt:d}),u=t.rival(l)?.chain;if(u&&t.contest(u)!=="Wins"&&!i.value.overrules)return ao(r,e,t,u);let h=o.learn(l,e.server);if(h.last===t.last)
throw new ze({kind:"NotAllowed"});return h.current.copied!==null&&!t.has(h.current.record)?al(r):ao(r,e,h)}function Ug(r,e,t){let n=r.hashes.findIndex((i,a)=>i!==(t.hashes[a]??i)),s={version:Qt,group:r.
group,after:r.lastStrong,server:e,overrules:null};if(n<0)return s;let o=ce(T(pt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}async function al(r){
return await r.requester.learnTime(ae()),(await fr(r)).current}async function yp(r,e){let t=mn(r.user,(await qt(r)).chain);if(t.provisions.has_standing_order===e)return;if((await ss(r,t,{kind:"Standin\
gOrder",value:e})).provisions.has_standing_order!==e)throw new ee("StaleChain")}async function bp(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await qt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(mn(t,s).provisions.standby===i&&a)return;let c=await ss(
r,s,{kind:"Standby",value:i},e);if(c.last===s.last&&(n.card&&await il(r,s,n.card.value.hint),e))throw new ze({kind:"NotAllowed"});if(c.provisions.standby!==i)throw new ee("StaleChain");e&&n.expect(0,[
e])}async function vp(r){let{user:e}=r,{group:t,records:n,provisions:s}=mn(e,await fr(r));if(!s.standby)return null;let o=await Ep(r,s.standby),i={skipped:0,records:n,card:null},a=e.key.first.signed(E.
endorsement,{server:o.server,group:t,chain:i}),c={kind:"Lag",word:a,cosignature:ra(e,E.endorsement(a.value))};return{server:o,lagS:(await wt(Xt(r,o),c,"Lag",e.timeLimitMs)).value}}async function kp(r,e){
let{user:t,directory:n}=r,s=e??await Ep(r,xp(await fr(r)));n.expect(0,[s]);let[o,i]=[Xt(r,s),n.chain],a=i?.owner===t.key.public&&xp(i)===s.server,c=mn(t,a?i:await Kr(r,o));if(c.provisions.standby===s.
server)return ao(r,o,c);if(c.current.server===s.server)return Aa(r,s);throw new ee("NoSuchTarget")}function xp({provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.
value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}async function Ep(r,e){if(!e)throw new ee("NoSuchTarget");let t=s=>s.server===
e,n=r.directory.hints.find(t)??(await qt(r)).homes.find(t);if(!n)throw new ee("StaleChain");return n}var Oa=class extends na{handOff(e){return Sa(this.parts,e,"NewTenure")}moveTo(e){return Sa(this.parts,e,"Move")}moveDespiteLoss(e){return Sa(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return Gf(
this.parts,e)}async passOwnership(e,t){let n=e===this.id?(await qt(this.parts)).chain:null,s=n&&Yt(this.parts.user,n).signed(E.ownerChange,{...to(n),owner:t});return this.write(e,{kind:"PassOwnership",
user:t,record:s})}protectOwnership(){return ro(this.parts)}setStandby(e){return bp(this.parts,e)}standby(){return vp(this.parts)}rescue(e){return kp(this.parts,e)}reopen(e){return Aa(this.parts,e)}setStandingOrder(e){
return yp(this.parts,e)}};var Ma="ff".repeat(32);function co(r){return BigInt(`0x${r}`)}function Sp(r){return r===Ma?null:(co(r)+1n).toString(16).padStart(64,"0")}function xn(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[co(h),co(d)]),a=(h,d,m)=>h.filter(([w,p])=>d<=p&&m>=w),c=E.mapLeaf(r),f=[],l=0;function u(h,d,m){let w=e[l++];if(!w)return null;let p=a(m,h,d);switch(w.
kind){case"Empty":return $e;case"Pruned":return p.length>0?null:w.value;case"Leaf":{let b=co(E.mapPath(w.key));return b<h||b>d?null:(a(p,b,b).length>0&&f.push([w.key,w.value]),c([w.key,s(w.value)]))}case"\
Branch":{if(h===d)return null;let b=(h+d)/2n,y=u(h,b,p),x=y&&u(b+1n,d,p);return y&&x&&E.mapBranch([y,x])}}}return u(0n,co(Ma),i)===t&&l===e.length?f:null}function Ap(r,e,t,n){let{operation:s}=e;g(n.kind==="Listing"&&s.kind==="List","Shape");let o=br(r,E.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=bt(a);g(i.length===1&&
cr(u,i[0])&&u.stream===s.stream,"Head"),g(E.state(c)===a.state,"Link.Roots"),g(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?Pg(xn(_r,l.value,c.roster,h,$s)):l.kind==="Bans"?xn(U,
l.value,c.bans,h):xn(Bo,l.value,c.invites,h);return g(d,"Rows"),g(d.length>0||f===Ma,"Range"),{statement:o,head:u,rows:d,next:Sp(f)}}function Pg(r){return r?.every(([,e])=>jr(e.naming))?r:null}function Op(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,$r(r,e,t)];g(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&at(f,A.
streamNameBytes);return g(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function Mp(r,e,t){g(t.kind==="Verdicts","Shape");let n=br(r,E.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];g(s.length===0&&o.length===1,"Shape"),g(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(g(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),g(Et(l.author,yr(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function cl(r,e){let{members:t}=r.roots,n=r.tree.size-r.messages-t;return{head:Ys(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function Ra(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.want:
null}async function fo(r,e,t,n){let{operation:s}=e,o=Ra(s);g(n.kind==="Snapshot"&&(s.kind==="Open"||o),"Shape");let i=br(r,E.ask(e),n.statement),{heads:a}=i.value,c=i.value.verdicts.at(-1),f=c?.kind===
"Pages"?c.value:null,l=i.value.verdicts.slice(0,f?-1:void 0),u=l.at(-1),h=new Map(u?.kind==="Returns"?u.value:[]);u?.kind==="Returns"&&l.pop();let d=s.kind==="Open",m=new Map((d?s.wants:o?[o]:[]).map(
v=>[v.stream,v]));g(l.length===(d?s.joins.length:0),"Shape");let w=l.map(v=>(g(v.kind==="Joined"||v.kind==="Refused","Shape"),v.kind==="Refused"?Ir(v.value):null));g(new Set(a.map(v=>v.stream)).size===
a.length&&n.streams.length===a.length,"Shape"),d?g((a[0]?.stream??r.group)===r.group,"Shape"):g(a.length===1&&a[0]?.stream===o?.stream,"Shape");let p=new Wr(r),b=0,y=n.streams.map((v,P)=>{let{tip:H,commits:X}=qg(
r,p,v,a[P]),K=m.get(H.stream);g(Ci(v.settings)===H.roots.settings&&jr(...v.settings.namings),"Settings");let z=new un(v.settings.losses,Pe(r.current,0n));g(z.fits(H.tree.size),"Settings");let Y=$g(e.user,
H,v),Z=s.kind==="Members"?s.users.map(J=>E.mapPath(J)):null,$=Z?xn(_r,v.membership,H.roots.roster,Z,$s):[];g($?.every(([,J])=>jr(J.naming)),"Rows");let V=h.get(H.stream);g(V===void 0||Y.floor<=V&&V<Y.
joined,"Membership");let I=d&&(H.stream===r.group||(K?.known??null)!==null)?zg(r,p,H,v):null;Vg(H,Y,v,t.get(H.stream));let C=X??(v.page?p.span(H,v.page.span,v.page.skips):[]),W=v.page?p.justify(H,v.settings,
v.page,C):[];new lr().checkPage(r,{state:{tip:H,settings:v.settings},member:Y,page:C});for(let J of C)Kg(r,J,e.user,Y,v.settings),g(J.position===z.position(J.index),"Seal");return(v.page||b<A.pagesWeight)&&
Wg(C,K?.window??xr(0),Y.floor,H.tree.size),p.warrant(H.stream,Y,[...C,...W],v.warrants),v.page&&(b+=jg(v.page)),{tip:H,settings:v.settings,member:Y,rows:$??[],numbering:z,seal:I,page:C}});g(Dg(y.map(({
page:v})=>v))===f,"Pages");let x=await p.finish(),k=y.map(({tip:v,settings:P,member:H,rows:X,numbering:K,seal:z,page:Y})=>({state:cl(v,P),member:H,rows:X,numbering:K,firstJoined:h.get(v.stream)??H.joined,
seal:z&&x(z),page:Y.map(Z=>x(Fg(Z,K)))})),M=k.length===rn;return{statement:i,refusals:w,streams:k,mayOmitCircles:M,disputed:[]}}function Rp(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);
return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Dg(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),we(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??
o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?E.pages(e):null}function Fg(r,e){return r.purge===null?r:{...r,
purge:e.position(we(r.purge))}}function jg({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function qg(r,e,t,n){let s=i=>{g(i&&cr(bt(i),n),"Head"),g(dn(i)===r.
current.number,"Tenure")};if(t.head){let{header:i,peaks:a,roots:c}=t.head;return s(i),{tip:Bf(r.group,i,ar.EMPTY.fill(i.position,a),c)}}g(n&&t.page?.span.closing.length===0,"Head");let o=e.walk(n.stream,
t.page);return s(o.commits.at(-1)?.header),o}function $g(r,{roots:e,tree:t},{settings:n,membership:s}){let o=E.mapPath(r),i=xn(_r,s,e.roster,{first:o,last:o},$s)?.[0]?.[1];g(i&&jr(i.naming)&&i.floor<=
i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return g(a===null||a>i.joined||i.floor===a,"Membership"),i}function Kg(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.
number];if(o===n.joined)g(i.time===n.joined_at&&gn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;g((a?.kind==="Create"?a.history:h)==="Full","M\
embership")}let f=e.position>=Pe(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];g(l===i.tenure>=c&&u===dn(i)>=c,"Seal")}function zg(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return g(s.seal===
null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return g(a.class==="Seal"&&dn(a)===o&&a.position===s.seal,"Seal"),i}function Vg(r,e,{known:t},n){
if(!n||(g(n.position<r.tree.size,"Rollback"),n.position<e.floor||cr(Ys(r),n)))return;g(t&&n.position<r.tree.size-1n&&cr(bt(t.header),n),"Fork");let s=ar.EMPTY.fill(n.position,t.peaks);g(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function Wg(r,e,t,n){let{start:s,end:o}=Qn(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){g(s===o,"Range");return}
g(Xs(e)||a-i+1n===BigInt(r.length),"Skipped"),g(s<=i&&a<o,"Range"),g(Gs(e)?i===s:a===o-1n,"Range"),g(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function fl(r,e,t){let[{head:n},{joined:s}]=[r.state,r.member],o=m=>m.find(({index:w})=>w===s),[i,{stream:a}]=[o(r.page),n],c=i&&gn(i,e.userKey);if(c)return c;let{breaks:f}=e,l=async(m,w,p)=>{let{
statement:b,streams:y}=await fo(m,w,new Map(f===e.breaks?[[a,n]]:[]),p),x=o(y[0]?.page??[]),k=x&&gn(x,w.user);return g(k!==null,"Membership"),{statement:b,admitter:k}},u={stream:a,known:n.position,window:{
kind:"From",start:s,count:1}},{value:h,hangUp:d}=await e.ask({kind:"Read",value:u},l,{signal:t});if(d(),!h.answer.admitter)throw new ee("NoAccess");return h.answer.admitter}function ll(r){return r instanceof _e&&["Rollback","Fork"].includes(r.failure)}function Tp(r,e){return r instanceof se&&ir(r.errors).some(t=>t instanceof _e&&t.failure===e)}function ul(r){return r instanceof
Be||r instanceof se&&ir(r.errors).some(ll)}var lo=class extends Error{};async function _p(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;dn(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new lo;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function Lp({value:r,signature:e}){let t=Pc(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??$e),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var Ta=2*rn,Gg=3*Ta;function Bp(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-Ta))hl(r,[o]);for(let o of s.slice(0,-Ta))hl(r,o);Xg(r,s.slice(-Ta))}function Ip(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&xt(o,E.statement,s)?Lp(s):null)}n.statement=t.get(s)?.(n)??s}}}function Xg(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=Gg||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);hl(r,s),r.add({stream:o.stream,position:o.position,
id:$e,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function hl(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var is=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await ht(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
se?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var Yg=1e3,Zg=1e3,Np=xr(0),Cp={joins:[],tail:null,expected:[],windowOf:()=>Np},La=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new ts){this.requester=e,this.cursors=t,this.checks=new is(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=so(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[so(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Er){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...new Set([...this.heads.keys(),...e])],a=()=>i.map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"Open",joins:n,
wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].
filter(c=>!s.has(c));if(a.length===0||!ul(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{streams:o,statement:i}=s.value.answer;for(let a of o){
let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);Gs(f)&&await this.checkFloor(a,f,t.signal)}catch(f){if(s.hangUp(),!_a(
f)||n.includes(c))throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n){let{head:s}=e.state;await fl(e,this.requester,n)!==this.requester.userKey&&this.unasked.add(s.stream),this.hold(
{...s,tenure:t.value.tenure,statement:t},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(Cp,{signal:e});return n(),t.answer}async read(e,t,n,s=!1){let o=[..."start"in t?[t.start]:[],
..."end"in t?[t.end]:[]];for(let i=0;i<3;i++){let a=this.requester.losses.numbering(e),c=await this.readIndexes(e,Lf(t,f=>a.index(f)),n,s);if(o.every(f=>c.numbering.index(f)===a.index(f)))return c}throw new se(
[new et("the group's authority",new _e("Settings"))])}async readIndexes(e,t,n,s){let o=await this.readPage(e,t,n,s);return await this.checkReceipts(o,n),await this.checkFloor(o,t,n),o}async checkFloor(e,t,n){
let[{stream:s,position:o},{floor:i,joined:a}]=[e.state.head,e.member];t.kind==="MessagesBefore"&&e.page.length>0||i<=Qn(t,0n,o+1n).start||this.admitted.get(s)===a||(await fl(e,this.requester,n),this.admitted.
set(s,a))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,Er).length<ld?null:s.oldestWindow(e,i,Er)};try{return await this.readReceipts(
e,Er,o,t,n)}catch(i){if(!_a(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(Cp,{signal:t})).hangUp(),await this.readReceipts(e,Er,o,t,n),!0}}checkReceipts({state:{head:e},
member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,_t(o.floor(e),t),n);await this.readReceipts(
e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.receipts.within(e,t,l.floor).length>0)throw new ee("NoAccess")},a=()=>{let c=n();return c&&
i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s=!1){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,
count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{signal:n,isGap:s,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),
l.answer.streams[0]}catch(f){let l=Math.floor(a/A.bodyBytes);if(!(f instanceof se)||l===0||o<=1)throw f;return this.pageSlotsMax=Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},
n,s)}}async*pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){for(let a=t,c=n;a<c;){let f={start:a,count:Math.min(Number(c-a),Yg)},l=i?{kind:"MessagesFrom",...f,end:c}:{kind:"From",...f},{page:u,state:h,
numbering:d}=await this.read(e,l,s,o);c=_t(c,d.position(h.head.position+1n));let m=u.filter(({position:p})=>p<c),w=m.at(-1);if(!w)return;yield m,a=w.position+1n}}async members(e,t,n){let s=new Map;for(let o=0;o<
t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,Np),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.answer.streams[0];await this.
checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=$e;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:Zg},[i,{breaks:a}]=[this.heads.get(e),this.requester],
c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,w)=>{let p=Ap(d,m,t,w);return a===this.requester.breaks&&Hp(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.ask(o,f,{signal:n}).catch(
d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.
add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){let t=$e;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offe\
rs",after:t},Op,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.
requester;if(!s||!ul(e))throw e;n&&this.checkUndisputed(n),Tp(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[
...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof Be?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(
u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:w,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},Mp,{signal:t});return p(),w.answer.seal}},d=0n;try{for(let m of c.filter(
w=>w.stream===u)){d=m.position;let w=await _p(m,h);if(!w)continue;let p=c.map(b=>b.tenure===m.tenure?o.beyondSeal(s,b,w):null);f.push(new Be(p.find(Boolean)??null)),this.giveUp(m,_t(m.position,w.position),
i.heads.get(u));break}}catch(m){if(_a(m))continue;if(m instanceof lo){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.
every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new Be(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Be(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=Rp(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,Er);
return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await fo(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!_a(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,Pe(i,0n))}snapshot(e,t){
let n=e(),s=Ra(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,t){let{ledger:n}=this.requester,{receipts:s}=n,o=({stream:x})=>!n.disputed.has(x),
i=()=>({operation:e(),held:new Map([...this.heads].filter(([,x])=>o(x))),promised:s.all().filter(o),breaks:this.requester.breaks}),{operation:a,held:c,promised:f,breaks:l}=i(),u=()=>(l!==this.requester.
breaks&&({operation:a,held:c,promised:f,breaks:l}=i()),a),h=new WeakMap,d=async(x,k,M)=>{try{let v=await fo(x,k,c,M);return Hp(f,v.statement.value.heads),h.set(v,M),v}catch(v){throw ll(v)&&n.keepProof(
x,c,M),v}},m=await this.requester.ask(u,d,t),{chain:w}=m.value,p=a.kind==="Open"?this.withoutDisputed(m.value.answer):m.value.answer,{statement:b}=p;try{let x=Ra(a);x&&this.checkUndisputed(x.stream);let k=p.
streams.flatMap(({page:M})=>M);n.record(w,b,k);for(let M of p.streams)n.hindsight.checkPage(w,M)}catch(x){throw m.hangUp(),x instanceof _e?new se([new et("the group's authority",x)]):(n.keepProof(w,c,
h.get(m.value.answer)),x)}let y=a.kind!=="Open"||this.hasRoomFor(b.value.heads);for(let{state:x,member:k,page:M,numbering:v}of p.streams){let{survivors:P,rewind:H}=this.requester.losses.follow(w,x.head.
stream,v);for(let K of P)s.add(K);if(H!==null&&this.cursors.rewind(x.head.stream,H),!y&&x.head.stream!==w.group&&!this.has(x.head.stream))continue;let X=c.get(x.head.stream);this.hide(x.head.stream,k.
floor),s.trees.set(x.head.stream,x.tip.tree),this.hold({...x.head,tenure:w.current.number,statement:b},X&&X.position>=k.floor?X:void 0,M)}if(a.kind==="Open"){let x=new Set(p.streams.map(({state:k})=>k.
head.stream));for(let{stream:k}of[...c.values(),...f])x.has(k)||this.hide(k,Er)}return Bp(s,w.group),Ip(s,w),{...m,value:{answer:p,chain:w,breaks:l}}}hasRoomFor(e){let t=[...this.heads.values(),...this.
requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=rn}};function _a(r){return r instanceof ee&&r.refusal==="NoAccess"}function Hp(r,e){let t=new Map(e.map(({stream:n,position:s})=>[
n,s]));for(let{stream:n,position:s}of r)g(s<=(t.get(n)??s),"Rollback")}async function Up(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw Ft(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await Jg(r,e,n))){if(n.addressed.entry.content.kind==="Create")throw Ft(n.addressed,s);o=await Qg(r,e,n)}return o||e.dismiss(
n),o}async function Jg(r,e,{position:t,addressed:n}){let s=Vn(r.id,n);try{for await(let o of r.pages(n.stream,t)){let i=o.find(({header:f})=>f.entry===s||f.time>n.entry.deadline);if(!i)continue;let{header:a}=i,
c=r.chain?.tenures[a.tenure];return!c||a.entry!==s?!1:(e.noteOwn(c.record,Pe(c,a.position),a.time,n),!0)}}catch(o){if(!(o instanceof ee&&o.refusal==="NoAccess"))throw o}return!1}async function Qg(r,e,t){
let{stream:n,entry:s}=t.addressed,o=dl(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.entry.annex;if(!t.isCertain&&a!==null&&a!==Ni&&a>(s.annex.turn??-1))return null;e.replace(t,i);
let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw Ft(i,c);return c}function dl(r,e,t){let n=r.numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;
let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}var ey=r=>["Lied","Declined"].includes(`${Di(r)}`),Ba=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await sr(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await jt(s,nr(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await jt(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=sr(A.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await jt(a=>this.time(e,{...a,isInterim:s},t),t,ae());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.sourceLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],{outcome:u,errors:h}=f?await jt(m=>s.ask(f,m),t,i,
f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&u==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.
aborted)return;this.sourceErrors=[...e>0?this.sourceErrors:[],...h];let d=e+1>=c.length;d&&!n.authority&&n.failHopeless(m=>s.usable?ey(m):!!_f(this.sourceErrors)),n.tell({type:"Searched",outcome:u,is_last:d})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await jt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},nr(0),ae()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Ia=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new rs)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new et(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof se))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new et(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new et(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof rs)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new et(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new et(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=Di(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var ty=1.5,Ca=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new Ba(this),this.corroboration=new aa(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?ty:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new Ia(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>tt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return Fi(i,
t.length>0?t:a?e:[])}};function Dp(r,e,t){let[{content:n,annex:s},o]=[e,ha(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&Af(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Af(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Pp({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Pp(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return g(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,lt),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Pp(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),g(wh(n),"Se\
ttings"),{...r,keys:n}}}}async function Fp(r,e,t,n){g(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);g(a,"Shape");let c=$i(r,n.statement);g(o===null,"OtherRequest");let f=new Wr(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let b=f.link(u,p.value,A.slots-l.length);for(let y of b.commits)tl(y,h),y.entry&&(h=Dp(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=b.tip}else u=f.skip(u,p.value,e);g(Ci(h)===u.roots.settings,"Settings")}g(!f.isOwedASlot,"Skipped"),g(s.length===1&&cr(Ys(u),s[0]),"Head"),g(i>=d,"Tenure"),rl(l),g(jr(...h.namings),
"Settings"),new lr().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),w=ap(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:w.map(m),state:cl(
u,h)}}var pl=1e4,ry=2e3,Ha=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+pl*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+sa.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof Be)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Be)throw s.error;if(!(s.error instanceof se))return null;this.isAnswered=!1;continue}if(ny(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:pl}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Zn;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>pl&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:ry}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+A.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},es,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof Be)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function ny({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function jp({floor:r,first:e,joined:t,end:n},s,o,i){return typeof s=="object"?{kind:we(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Cf(nd(s,r),n)}:s!==void 0?{kind:"Entered",cursor:kr(s>n?
t:vr(s,r))}:o?{kind:"Entered",cursor:kr(_t(i,e))}:{kind:"First",cursor:kr(i)}}var ml={least:16,most:200,together:256},Na=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?xr:jh)(t.screen??50),this.spotChecks=new Ha(e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;
let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){
this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:l})=>l)],i=0,a=l=>{i+=l},c=l=>n.open({joins:e,tail:this.mode,expected:o,
windowOf:l},{...t,signal:this.round.signal,heard:a}),f=await c(l=>this.windowOf(l)).catch(l=>{if(!(l instanceof se)||i<A.bodyBytes)throw l;return c(u=>({...this.windowOf(u),count:0}))});this.opened=f,
this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let l of Xs(this.screen)?f.value.answer.streams:[]){let{stream:u}=l.state.head;this.cursors.
get(u)||this.screens.set(u,await this.wholeScreen(l))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=qh(this.screen,s.length,
s.filter(({header:f})=>f.class==="Message").length),i=s[0]?.position??as(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,
!0).catch(f=>{if(!(f instanceof ee)||qp(f))throw f});if(c?.page.at(-1)?.index!==we(i)-1n)return s;s=[...c.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.
map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a)}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{
this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.screen;let n=Math.
floor(ml.together/this.cursors.count),s=Math.min(Math.max(n,ml.least),ml.most),o={start:we(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:ji}:
{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?
!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}*tellLost(e,t,n){let s=n===this.breaks?[]:this.parts.requester.losses.lost(t),o=new Map(s.map(({addressed:i})=>[i.stream,{start:0n,
end:0n}]));n!==this.breaks&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));for(let{state:i,numbering:a}of n>0||t.current.loss>0?e.streams:[]){let[{stream:c},f=0n]=[i.head,this.
delivered.get(i.head.stream)],l=a.keptBefore(_t(f,this.cursors.get(c)?.messages??f));we(l)!==we(f)&&o.set(c,{start:l,end:f}),this.delivered.set(c,l)}this.breaks=n;for(let[i,a]of o)yield{kind:"Lost",stream:i,
...a}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;yield typeof t=="function"?t():t}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=
yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,td(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){
if(qp(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await sr(zn(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:c}of e.streams)this.followed.set(c.head.stream,c);for(let[c]of o.saved().cursors)this.followed.has(c)||(yield()=>this.remove(c));let i=e.streams.map(c=>({view:c,...this.start(c)})),a=({view:c,cursor:f})=>{
let{stream:l}=c.state.head;o.progress(l)===void 0?o.move(l,f):n===this.parts.directory.breaks&&o.move(l,this.start(c).cursor)};for(let c of i.filter(({kind:f})=>f==="Returned"))yield()=>(a(c),{kind:"S\
treamRemoved",stream:c.view.state.head.stream});yield()=>(i.forEach(a),{kind:"Snapshot",snapshot:e}),yield*this.announce();for(let{view:c,cursor:f}of i){let[{state:l,numbering:u},h]=[c,this.screens.get(
c.state.head.stream)],d=this.nextOf(f);if(!(this.mode==="Heads"&&!(h?.[0]&&h[0].position<=d))){for await(let m of this.backlog(c,h??c.page,d)){let[w,p]=[d,m.at(-1)];if(!p||this.wouldSkip(p.stream,w))return!1;
yield()=>this.deliver(s,m,l,w,p),d=u.renumbered(p.position+1n)}if(d<as(c))return!1}}return i.some(({view:c})=>this.wouldSkip(c.state.head.stream,as(c)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=l=>s.position(l),c=Xs(this.screen)?this.screens.get(o)?.[0]?.position??as(e):a(Qn(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),
first:a(e.firstJoined),joined:a(n.joined),end:as(e)};return jp(f,sd(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,
h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),as(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=p=>gn(p,c)||p.entry&&
Mf(p.entry)===c,l=t.filter(p=>this.mode==="Full"||!p.isSkippable||f(p)),u=this.cursors.get(i)??kr(s),h=ed(u,e,s,a+1n,l);this.cursors.move(i,h),this.delivered.set(i,h.messages),this.parts.requester.losses.
notePurges(l);let d=({header:p})=>p.class==="Message"||p.class==="Purge",m=new Set(l.filter(p=>rd(u,h,p.position,d(p)))),w=l.filter(p=>!m.has(p)&&!d(p)&&!p.isSkippable);return{kind:"Commits",stream:i,
commits:[...m],notices:w,end:a+1n,state:n}}remove(e){return this.followed.delete(e),this.cursors.move(e,this.cursors.get(e)?.messages??this.cursors.progress(e)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){
let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.
wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await Kn(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){
let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:
A.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new ze(
f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"\
Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(
f.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await Fp(l,this.mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.
check(l,h);let w=(this.followed.get(m)??d).head,[p,b]=[Pe(l.current,w.position+1n),Pe(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},w,h);let y=h.
find(({entry:x})=>x&&Mf(x)===o.key.public);if(this.wouldSkip(m,p))return;if(y){let x=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver("Full",x,d,p,y),this.spotChecks.noteRemoval(wa(y)),yield()=>this.remove(
m)}else p<=b&&(yield()=>this.deliver(this.mode,h,d,p,{stream:m,position:b}))}}};function as({state:r,numbering:e}){return e.position(r.head.position+1n)}function qp(r){return r instanceof ee?r.refusal!==
"NoAccess":[St,Dt,Be].some(e=>r instanceof e)}var sy=16,uo={ms:1e3,leastBytes:65536,mostBytes:983040},Ua=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=uo.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(
f,n,t,c))))),a=>i(()=>o(a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=ce(Ct,e),c=qe(Ao(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.
unanswered.set(c,f),f.callers.push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:c})=>!c);for(let{enter:c}of this.calls.splice(0,t<0?1/0:t))c?.(
e);if(this.requests.size>=sy)return;let n=[...this.requests].reduce((c,{bytes:f})=>c-f,this.windowBytes),s=[],o=0;for(let c of this.unanswered.values()){let f=s.length===0&&this.requests.size===0;if(s[0]?.
metFull||s.length===A.entries||o+c.bytes>n&&!f)break;s.push(c),o+=c.bytes}let i=new Set([...this.requests].flatMap(c=>c.writes)),a=Math.min(...s.filter(c=>!i.has(c)).map(c=>c.since));a<1/0&&this.run({
writes:s,bytes:o,cancel:new AbortController},a)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.
carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof se&&this.overdue(s)||a,i),this.
end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.
leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.
take(l))u(a[f]);let c=t*uo.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(c,uo.leastBytes),uo.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof Dt))this.fail(this.
overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){this.requests.
delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;return e>t?null:
[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(({call:i})=>n.
has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=uo.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var $p=5,Or=class r extends Oa{id;parts;writes;timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){super(),this.id=t,ce(S,t);for(let f of n)ce(Ke,f);let o=new ea(e,t,f=>If(this.parts,f).
length>0);o.expect(0,n),o.want(s);let i=new Ca(e,o,(f,l)=>a.askTime(f,l)),a=new ka(e,o,i);this.timing=new is(e.timeLimitMs),this.writes=new Ua({makeRoom:(f,l,u)=>this.parts.reader.makeRoomForReceipt(f,
l,u),send:(f,l,u)=>a.submit(f,{signal:l,limitMs:u},!0)},e.timeLimitMs);let c=new ts;this.parts={user:e,directory:o,requester:a,reader:new La(a,c),cursors:c},o.crossed=(f,l)=>this.parts.reader.crossLoss(
f,l)}static restore(e,t){let n=Vf(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.
restore(n),s.parts.requester.losses.merge(n.losses),a.merge(n),s}save(){let{directory:e,reader:t,cursors:n}=this.parts;return Cd({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],
...t.saved(),...n.saved(),losses:this.parts.requester.losses.saved()})}merge(e){let t=Vf(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");try{t.chain.records.length>
0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof qr||i instanceof or)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(
i)<t.chain.records.length);s.merge(t.losses),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.parts.cursors.merge(t)}get chain(){return this.parts.
directory.chain}get card(){return this.parts.directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.
reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??ae()),!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{
let a=new yt(i),c=a.sign(E.admission({group:this.id,stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.signNow(o,{kind:"Join",invite:a.
public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(ae())}read(e,t){return this.
parts.reader.read(e,t,ae())}pages(e,t=0n,n=2n**53n){return this.parts.reader.pages(e,t,n,ae())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,ae(),{ofMessages:!0})){
let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)ce(_,n);return this.parts.reader.members(e,t,ae())}list(e,t){return this.parts.reader.list(e,t,ae())}async own(e,t){
let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},Yh,{signal:ae()});return s(),n.answer.own}offers(){return this.parts.reader.offers(ae())}lost(){return this.chain?this.
parts.requester.losses.lost(this.chain):[]}repeat(e){return Up(this,this.parts.requester.losses,e)}dismiss(e){this.parts.requester.losses.dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.
parts.user,{later:s,mayRead:o}=await this.parts.requester.presentKey({signal:ae(),limitMs:n});if(s!==null)throw new ee("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"SetHome",value:t.
server});o||await i();let a=await this.snapshot(),[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),await $f(this.parts,a)}async laterKey(e){return(await this.parts.requester.presentKey({signal:ae(),
limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:Rr(t)})}async write(e,t){if(t.kind==="Purge")return this.writePurge(e,t);if(!Wn(t))return this.writeSigned(
this.sign(e,t));for(let n=0;;n++){let s=this.writeSigned(this.lastTurn.then(()=>this.sign(e,t)));this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof ee&&o.refusal==="WrongTurn"&&
n<$p))throw o}}}async writePurge(e,t){try{return await this.writeSigned(this.sign(e,t))}catch(n){if(!(n instanceof ee&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;await this.read(e,xr(
0));let s=dl(this.parts.requester.losses,e,t);if(!s||String(ce(Do,s))===String(ce(Do,t)))throw n;return this.writePurge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],s=a=>{let{content:c,
annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(a.stream,c,f.turn,l):a,n[0]},o=e.then(a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw Ft(n[0],i);return i}async sign(e,t){
Kp(t),ce(S,e);let{requester:n,reader:s}=this.parts;if(zs(t)){let{state:c}=await this.read(e,xr(0));return this.signNow(e,t,null,Rh(c.tip.tree.size))}let o=c=>Wn(t)?n.learnTime(c):s.probe(c);if(n.time.
isKnown||await this.timing.untilDone(()=>n.time.isKnown?null:o,ae()),!Wn(t))return this.signNow(e,t,null);let i=this.signNow(e,t,Ni),a=await n.turnFor(i,{signal:ae()});return a===null?i:this.signNow(e,
t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,a=o.key.signerOf(t,e===this.id);return _h(o.key,this.id,e,t,i.deadline(),{...bs,turn:n,signer:a},s)}async submit(e){if(e.length<1||e.length>A.entries)
throw new RangeError(`submit 1 to ${A.entries} entries`);for(let t of e)Kp(t.entry.content),ce(Ct,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.writes.submit(e,
t).catch(o=>{let i=[se,mt,St,Dt].some(a=>o instanceof a);throw n.length>0&&i&&o instanceof Error?new Tt(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt({...o,position:we(
o.position)});return s}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new r(s,this.
id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),Zh(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),i}async follow(e,t){
let n=new Na(this.parts,e),s=async o=>{let i=await n.open(o);return this.parts.requester.losses.noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<$p;f++){let{refusals:l,
statement:u}=i.value.answer,h=o.map((d,m)=>{let w=os(l[m]??null)?d.entry.annex.turn:jo(u.value.verdicts[m]);return w===null?d:this.signNow(d.stream,d.entry.content,w)});if(h.every((d,m)=>d===o[m]))break;
o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0)throw o[0]&&c[0]?Ft(o[0],c[0]):new ee("NoAccess");return await gd(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),
o}}};function Kp(r){if(!ki(r))throw new RangeError("the content is beyond the protocol's limits")}async function wl({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(E.recall,{home:r.server,recovery:n.public});try{return(await wt(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw tt(o,"NotRegistered")?new it("NoAccount"):o}}async function gl({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?A.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(E.deposit,{home:e.server,vault:a});await wt(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw tt(f,"NotAllowed")?new it("Outdated"):f})}async function zp({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(E.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await wt(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!tt(i,"NotAllowed"))throw i}}throw new it(r.phrase?"Outdated":"NeedsPhrase")}function yl({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>ce(Ke,n).length<=A.noteBytes/2);return{kind:"Group",id:r,hints:t}}function xl(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>Or.restore(r,s.save())),...[...n].map(([s,o])=>new Or(r,s,o))]}var oy=64;async function bl(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:oy},s)),t}var iy=1024,cs=class r{options;user;unfounded=new Map;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;
if(!at(o,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new Js(n,s.server,n.addresses(s)):
null,[u,h]=[new Xi(n,l!==null),new Ii(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&Wt(d)?d:null;this.user={key:t instanceof Vt?t:Vt.import(t.exportSeed()),name:o,home:l,homeHint:m,
links:u,cards:new Map,dispatcher:h,timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e){let{key:t,home:n,dispatcher:s,timeLimitMs:o}=this.user;if(!n)throw new RangeError("\
the client has no home");let i=t.signed(E.registration,{user:t.public,home:n.server,handle:e,certificate:t.credential});await wt(n,{kind:"Register",value:i},"Done",o),s.tellAll({type:"Mended"})}unregister(e){
return zp(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r({...t,key:e.recovery()}),s=await wl(n.user,e),o=n.withKeys(
Vt.restore(e,s));return o.withGroups([],s?o.keyring.open(s):[])}deposit(e,t){return gl(this.user,[{kind:"Handle",value:e},...t.map(yl)],[])}async replacement(e){let{keyring:t,user:n}=this,{phrase:s}=t;
if(!s)throw new it("NeedsPhrase");let[o,i]=await wl(n,s).then(u=>[Vt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[xl(n,e,i),Math.max(o,t.keys.number)],l=(await bl(a,u=>u.laterKey(
qf).catch(()=>null))).map(u=>u!==null&&u-c<=iy?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:o})=>o),new Map],s=gl(this.user,e.map(
yl),t).then(()=>null,o=>o);return await bl(e,o=>o.announceKeys().catch(i=>{n.set(o.id,i)})),{home:await s,groups:n}}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:xl(
this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!at(t,A.streamNameBytes))throw new RangeError(`a name has at most ${A.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.
get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t,n),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Dh(
this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await Fh(this.user,e,t),i=this.group(s,n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=$n(e),s=new Or(
this.user,n.group,[],n);return{group:s,session:await s.join(n,t)}}group(e,t=[]){return new Or(this.user,e,t)}restore(e){return Or.restore(this.user,e)}};var ho=class{addresses({web:e}){return e&&ay(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+id,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function ay(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function G(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Ge(r,e,...t){let n=G("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Vp(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function ie(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function Oe(r){return G("bdi","",r)}function Gr(r){let e=G("code","",r.slice(0,8));return e.title=r,e}function Xe(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function Pa(){
let{port1:r,port2:e}=new MessageChannel;return new Promise(t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Wp={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Da=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Wp))this.lines.
set(e,Object.assign(G("li",""),{id:`check-${e}`})),this.set(e,"waiting");ie("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),s?.replaceChildren(
G("strong","",Wp[e],G("span","unseen",`: ${t}. `)),G("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.set(e,"failed")}server(e){let t=this.serverNames.get(e),n=G(
"span","who",...t?[Oe(t)," "]:[],Gr(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.set(s,t.value.name);for(let o of document.querySelectorAll(`\
[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Xe(e.records.length,"signed record")} from that id`);let n=e.tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.
copied===null?"sealed":"ended by a loss",a=s===e.current.number;return G("li",a?"current":"",this.server(o),G("small","",`Tenure ${s}, ${a?"governs now":i}`))});ie("tenures").replaceChildren(...n)}showSnapshot({
statement:e,streams:t}){this.set("snapshot","passed",`${Xe(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var vl="guildhall.group.";function Xp(){navigator.storage?.persist()}function Fa(){return localStorage.getItem("guildhall.name")??""}function Yp(r){localStorage.setItem("guildhall.name",r)}function bn(){return Object.keys(localStorage).
filter(e=>e.startsWith(vl)).sort().map(e=>JSON.parse(localStorage.getItem(e)??""))}var fs=class{group;stored;name;state="ready";constructor(e,t){this.stored=Gp(t),this.name=this.stored?.name,this.group=
this.stored?e.restore(this.stored.saved):e.group(t);let n=()=>this.state==="owed"&&this.save();addEventListener("pagehide",n),document.addEventListener("visibilitychange",n)}save(){let{group:e,name:t}=this;
if(t===void 0)return;let n=Gp(e.id);try{n&&n.saved!==this.stored?.saved&&e.merge(n.saved)}catch{return}this.stored={id:e.id,name:t,saved:e.save()},localStorage.setItem(vl+e.id,JSON.stringify(this.stored))}saveSoon(){
if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},1e3)}};function Gp(r){return JSON.parse(
localStorage.getItem(vl+r)??"null")}function us(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:Jp(Vt.generate())}function ls(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function Jp(r){return ls({keyring:r.export(),unsaved:r.phrase?.words()})}function Jt(){return Vt.import(us().keyring)}function $a(){return us().unsaved}function ja(r){
return bn().map(({saved:e})=>r.restore(e))}function Zp({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)
throw r}var po=class{options;constructor(e){this.options={home:{...e,web:new URL(".",location.href).href},transport:new ho}}client(e=""){return new cs({...this.options,key:Jt(),name:e,protectsOwnership:!$a()})}async register(e){
await e.register(qa(e)).catch(t=>{if(!(t instanceof ze&&t.problem.kind==="HandleTaken"))throw t})}async list(e,t){let n=[...new Set([t.id,...bn().map(({id:s})=>s)])].sort().join();us().listed===n||!e.
keyring.certificate||(await e.deposit(qa(e),[t,...ja(e)]),ls({...us(),listed:n}))}async addPhrase(){let e=us();Jp(Jt().withRecovery());let t=this.client();await t.deposit(qa(t),[]).catch(n=>{throw n instanceof
it&&ls(e),n}),Zp(await t.announceKeys(ja(t)))}async confirmSaved(e){let t=this.client();t.keyring.unlocked(rr.parse(e)),await this.register(t),await t.deposit(qa(t),ja(t)),ls({...us(),unsaved:void 0})}async replaceKey(e){
let t=this.client().withKeys(Jt().unlocked(rr.parse(e))),{client:n,groups:s}=await t.replacement(ja(t));ls({keyring:n.keyring.export()}),Zp(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},
s]=[await cs.recover(rr.parse(e),this.options),Jt()],o=s.public===t.keyring.public;if(!o&&bn().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profi\
le");ls({keyring:(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export()});let i=async a=>{let c=await a.snapshot().catch(()=>null),f=new fs(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.
state.settings.name:f.name??a.id.slice(0,8),f.save()};await Promise.all(n.map(i))}};function qa({keyring:r}){return`web-${r.public.slice(0,16)}`}var cy={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask for a new one.",WrongKey:"The key in this browser has been replaced. \
Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in, you need an invite."};function mo(r){return(r instanceof se?r.errors.
map(({cause:t})=>t):[r]).find(t=>t instanceof _e)}function kl(r,e){return r instanceof se&&r.errors.some(({cause:t})=>t instanceof ze&&t.problem.kind===e)}function Xr(r){let e=r instanceof ee&&cy[r.refusal];
if(e)return e;if(r instanceof ze&&r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";let t=r instanceof Tt?r.cause:r;if(t instanceof Dt)return"\
The server is full. Members can still read, leave and delete. Ask its operator for more room.";let n=a=>kl(t,a),s=r instanceof Tt?"No receipt came, so that may or may not be saved. ":"";if(n("Full"))return`${s}\
Your home says that the group's server is full. Ask its operator for more room.`;if(n("Stopped"))return`${s}Your home says that the group is stopped. Ask the operator of its server.`;if(r instanceof Tt)
return t instanceof mt||t instanceof St?s+Xr(t):s.trim();if(r instanceof ze&&r.problem.kind==="NotAllowed")return`This server does not let you register. Ask its operator to allow your key: ${Jt().public}`;
let o=mo(r);if(o)return`A server's answer failed the check \u201C${o.failure}\u201D, and was thrown away.`;if(r instanceof se)return"No server could answer for this group. Try again in a moment.";let i=r instanceof
Error?r.message:String(r);return`${i.charAt(0).toUpperCase()}${i.slice(1)}.`}function dt(r){let e=ie("problem");e.replaceChildren(Xr(r));let t=r instanceof Be&&r.evidence;t&&e.append(Ge("link",()=>fy(
t),"Save the evidence"))}async function hs(r,e){r.inert=!0;try{await e()}catch(t){r.inert=!1,dt(t)}}function vn(){ie("problem").replaceChildren()}function fy(r){let e=URL.createObjectURL(new Blob([new Uint8Array(
r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Ka=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=ie("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit()})}stream;send;box=ie("draft");drafts=new Map;focus(){this.box.focus()}show(e){this.drafts.set(
this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){ie("compose").hidden=!this.box.value}submit(){vn();try{if(new TextEncoder().
encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${Xe(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){dt(e)}}};var ly={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},uy="This group cannot be reached. It will catch up by itself.",hy="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[dy,py]=[5,2e3],za=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Xr(e.cause)}`,this.isOut||=e.cause instanceof se||e.cause instanceof
mt,this.isBroken||=["Rollback","Fork"].includes(mo(e.cause)?.failure??""),kl(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}checkHistory(){if(this.isBroken)throw new Error("not\
hing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.now()/1e3+this.offsetS-e>dy?setTimeout(
t,py):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof se||dt(e)),this.isRegistering=!1)}setAwaited(e){this.awaited=e,this.draw()}end(){
this.ended.abort(),ie("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${hy}.`:this.isOut?uy:"";ie("outage").textContent!==
e&&(ie("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&ly[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.set("tail",n?"running":"passed",n??
"Each commit links to the last")}};var Qp=5;function my({addressed:r}){let{content:e}=r.entry;return e.kind==="Message"&&/^text\//i.test(e.content_type)?Oe(new TextDecoder().decode(e.body).slice(0,80)):`a ${e.kind.toLowerCase()}`}var Va=class{constructor(e,t){
this.group=e;this.keep=t}group;keep;root=Object.assign(G("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=e.length===0;let t=e.slice(0,Qp).flatMap((a,c)=>[c>0?", ":
"",my(a)]),n=Ge("link",()=>hs(n,()=>this.each(e,a=>this.group.repeat(a))),"Send again"),s=Ge("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"h\
as":"may have"} lost ${Xe(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(G("p","",...i,e.length>Qp?", and more. ":". ",n," ",s))}async each(e,t){try{for(let n of e)await t(n)}finally{
this.keep(),this.draw()}}};var Wa=class{lines=new Map;show(e,...t){this.drop(e);let n=G("span","",...t);n.addEventListener("click",()=>this.drop(e)),this.lines.set(e,n),ie("notice").append(n)}drop(e){this.lines.get(e)?.remove(),
this.lines.delete(e)}};var wy=2e3;async function Yr(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,wy*(1+Math.random())));try{return await r()}catch(n){if(!(n instanceof se||n instanceof mt)||mo(n))throw n;e(n),await t}}}var gy=20,Ga=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=G("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await Yr(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,gy),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[G("li","offer",`and ${Xe(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await hs(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ge("l\
ink",()=>s(a),a)),i=G("li","offer",G("span","",this.people.label(n)," offers you a place in ",Oe(t)),...o);return i}};var Xa=class{constructor(e,t){this.group=e;this.screen=t;addEventListener("beforeunload",n=>{[...this.messages].some(({position:s})=>s===null)&&n.preventDefault()})}group;screen;messages=new Set;asks=new Map;waiters=new Set;add(e,t,n){
let s=G("li",""),o={stream:e,streamName:t,text:n,row:s,state:"waiting",signed:null,position:null};this.messages.add(o),ie("outbox").append(s),this.enqueue(o)}saw(e){for(let t of this.messages)t.position??=
e.find(({header:n})=>n.author===t.signed?.author)?.position??null}settle(){let e=null;for(let t of this.messages){let{stream:n,streamName:s,position:o,row:i}=t;if(o===null){t.state==="waiting"&&(e??="\
receipt");continue}let a=this.screen.shown(n);if(!a||o<a.floor){let c=["Saved in ",Oe(s),", where you can no longer read it."];i.className!=="unreadable"&&this.draw(t,"unreadable",...c,this.remover(t,
"Dismiss"))}else o<a.end?(this.remove(t),this.screen.reveal(n)):(e="tail",i.className!=="saved"&&this.draw(t,"saved","Saved in ",Oe(s)))}this.screen.setAwaited(e);for(let t of this.waiters)t()}unsaved(e,t){
return[...this.messages].filter(n=>n.stream===e&&n.position===null&&n.state===t)}enqueue(e){e.state="held";let t=this.unsaved(e.stream,"held");for(let s of t.slice(0,t.indexOf(e)+1))s.state="waiting",
this.draw(s,"waiting","Sending to ",Oe(s.streamName));let n=this.asks.get(e.stream);this.asks.set(e.stream,(n??0)+1),this.settle(),n===void 0&&this.drain(e.stream)}async drain(e){for(;;){let[[t],n]=[this.
unsaved(e,"waiting"),this.asks.get(e)];if(!t)break;try{await this.send(t)}catch(s){t.state==="dropped"?this.fail(t,s):t.position===null&&n===this.asks.get(e)&&this.hold(e,s)}this.settle()}this.asks.delete(
e)}async send(e){let{stream:t,text:n}=e;if(!e.signed){let i=new TextEncoder().encode(n),a=await this.group.sign(t,{kind:"Message",content_type:"text/plain",body:i}),c=E.author([a.entry.author,E.salt(a.
entry.salt)]);e.signed={entry:a,author:c,joined:this.screen.shown(t)?.joined}}let{signed:s}=e,[o="Misplaced"]=await this.group.submit([s.entry]);if(typeof o!="string")e.position=o.position,this.screen.
keepReceipt();else if(o==="DeadlinePassed"&&await this.wouldHaveShown(t,s))e.signed=null;else{let i=Ft(s.entry,o);throw o!=="Unsettled"&&(e.state="dropped"),(i instanceof ee||o==="DeadlinePassed")&&(e.
signed=null),i}}async wouldHaveShown(e,{joined:t}){let{streams:n}=await this.group.snapshot(),s=n.find(({state:i})=>i.head.stream===e);if(!s)return!1;let o=s.numbering.position(s.state.head.position);
return new Promise(i=>{let a=()=>{let c=this.screen.shown(e),f=c!==null&&c.joined===t;f&&c.end<=o||(this.waiters.delete(a),i(f))};this.waiters.add(a),a()})}hold(e,t){for(let n of this.unsaved(e,"waiti\
ng"))n.state="held",this.fail(n,t);t instanceof Tt&&this.screen.doubtTail()}fail(e,t){if(e.position!==null)return;t instanceof Tt||t instanceof ee||t instanceof Yn||dt(t);let s=e.state==="held"&&!e.signed?
"Not sent yet.":Xr(t),o=[Ge("link",()=>this.enqueue(e),"Send again"),this.remover(e,"Discard")];this.draw(e,"failed","To ",Oe(e.streamName),`: ${s}`,...o)}remover(e,t){return Ge("link",()=>this.remove(
e),t)}draw({row:e,text:t},n,...s){e.className=n,e.replaceChildren(G("p","unsent",Oe(t)),G("small","",...s))}remove(e){this.messages.delete(e),e.row.remove()}};var Ya=class{constructor(e){this.group=e}group;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){return this.want(e),this.knownLabel(e)}knownLabel(e){let t=G("spa\
n","who",Oe(this.nameOf(e))," ",Gr(e));return t.dataset.key=e,t}avatar(e){let t=G("span","avatar",this.initialOf(e));return t.style.setProperty("--hue",String(Number.parseInt(e.slice(0,4),16)%360)),t.
dataset.key=e,t.ariaHidden="true",t}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,changesRoster:n})=>t.class==="Purge"&&n)&&this.refresh()}refresh(){this.
current.clear();for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setName(e,t){this.current.add(e),this.names.set(e,t),this.isDrawn=!1}want(e){this.current.has(e)||(this.
current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await Pa();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Yr(()=>this.group.
members(this.group.id,e));for(let n of e)this.names.set(n,t.get(n)?.profile.name??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof ee||dt(t)}}this.isAsking=!1}draw(){if(!this.isDrawn){this.isDrawn=
!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):this.initialOf(t);(n??e).textContent!==s&&((n??e).textContent=s)}}}nameOf(e){
return this.names.get(e)||"someone"}initialOf(e){return([...this.nameOf(e)][0]??"").toUpperCase()}};var yy=1e3,em=40,tm={Owner:0,Moderator:1,Member:2},Za=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Yr(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof ee||dt(t)}this.isListing=!1}}follow(e){e.members<=em&&this.load(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>G("li","",this.people.knownLabel(
o),i==="Member"?"":G("small","",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,G("li","more",`and ${Xe(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>tm[e]-tm[t]).
slice(0,em)}async list(){let e=new Map;for await(let[t,{role:n,profile:s}]of this.group.list(this.stream,"Roster"))if(this.stream===this.group.id&&this.people.setName(t,s.name),e.set(t,n).size>=yy)break;
return e}};var Ja=class{root;choose;name=Oe("");unread=G("span","unread");constructor(e,t){this.choose=Ge(e,t,this.name),this.root=G("li","",this.choose)}draw(e,t,n){this.name.textContent!==e&&(this.name.textContent=
e),this.unread.textContent=`${t}`,t===0?this.unread.remove():this.unread.parentNode||this.choose.append(this.unread),this.choose.ariaCurrent=String(n)}};var xy=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),by=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"});function Qa(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=G(
"span","stamp",`${xy.format(o)} \xB7 #${e}`);return i.title=`${by.format(o)}
Commit ${t}
Tenure ${n.tenure}`,G("li",r,...s,i)}function El(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Qa("withheld",r,G("p","",G("strong","","Withheld."),t))}function rm(r,e){
if(!r.entry)return El(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){let c=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];
return Qa("seal",r,G("p","",G("strong","","Handoff."),...c))}if(n.kind!=="Message")return Qa("event",r,G("p","",...vy(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?G("p","text",new TextDecoder().
decode(n.body)):G("p","opaque",`${Xe(n.body.length,"byte")} of `,Oe(n.content_type));i.dir="auto";let a=G("div","",s.label(t));if(t===e.me){let c=Ge("link retract",()=>hs(c,()=>e.retract(r)),"Retract");
a.append(c)}return Qa("message",r,s.avatar(t),G("div","body",a,i))}function vy(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",Oe(r.name)];case"Join":return[e," joined"];case"\
Add":return[e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[
t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and\
 the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",
t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfi\
le":return[e," changed their profile"];case"Set":return[e,...Ey(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" \
paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[
e,` purged ${r.ranges.map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is\
 no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went \
on from a copy. Anything from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was d\
ismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function ky({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"\
ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${Xe(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` \
let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group ag\
ain"}}function Ey(r){switch(r.kind){case"Name":return[" renamed this to ",Oe(r.value)];case"Topic":return[" set the topic: ",Oe(r.value)];case"History":return[r.value==="Full"?" opened history from he\
re on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Xe(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?
"every member":"only moderators"} set application keys`];case"Rule":return[ky(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",Oe(r.name)]}}var Sy=1e3,Ay=80,ec=class{constructor(e,t,n){this.member=e;this.context=t;this.readBefore=n;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.
isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;top=G("div","top");list=G("ol","");root=G("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<Ay}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop}get covered(){
let{floor:e,joined:t}=this.member;return{floor:e,joined:t,end:this.end}}append(e,t){this.end=t;let n=this.isFollowing,s=this.rowsOf(e);this.list.append(...s.map(({shown:i})=>i)),this.rows.push(...s);let o=e.
filter(({header:i})=>i.class==="Purge");if(this.withhold(o),this.purgesWhileLoading?.push(...o),n&&!this.purgesWhileLoading)for(let{shown:i}of this.rows.splice(0,Math.max(0,this.rows.length-Sy)))i.remove();
this.drawTop(),n?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=n=>e.has(n);this.end=e.keptBefore(this.end);for(let{commit:n,shown:s}of this.rows)t(n.position)||s.remove();this.
rows=this.rows.filter(({commit:n})=>t(n.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:rm(
t,this.context)}))}withhold(e){if(e.length!==0)for(let t of this.rows){let n=t.shown.className==="message"&&e.find(o=>ga(o,t.commit));if(!n)continue;let s=El(t.commit,n.position);t.shown.replaceWith(s),
t.shown=s}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>dt(i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){
let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=n,t>e){let i=Ge("older",()=>this.loadOlder(
t),`Load older (${Xe(we(t)-we(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=we(e),o=s===0n?"This is the start of the stream.":`Th\
e ${Xe(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(G("p","floor",G("strong","",`Your floor is #${e}.`),` ${o}`))}};var Oy=100,tc=class{constructor(e,t,n,s){this.kept=e;this.checks=n;let{group:o}=e;this.group=o,this.people=new Ya(o),this.selected=o.id,this.context={me:t,checks:n,people:this.people,retract:i=>this.retract(
i)},this.composer=new Ka(o.id,(i,a)=>this.send(i,a)),this.liveness=new za(n,s),this.outbox=new Xa(o,{shown:i=>this.streams.get(i)?.timeline.covered??null,reveal:i=>this.streams.get(i)?.timeline.scrollToEnd(),
doubtTail:()=>this.liveness.reconnect(),setAwaited:i=>this.liveness.setAwaited(i),keepReceipt:()=>e.save()})}kept;checks;streams=new Map;people;notices=new Wa;group;context;composer;outbox;liveness;selected;verifiedCommits=0;caughtUp=!1;async follow(e){
ie("hall").hidden=!1,this.composer.focus(),e.snapshot.refusals.some(s=>s&&s!=="AlreadyMember")&&this.notices.show("invite","Part of this invite is no longer good.");let t=new Ga(this.group,this.people),
n=new Va(this.group,()=>this.kept.save());ie("notice").after(t.root,n.root),this.liveness.watch(e);try{for await(let s of e)this.handle(s),this.liveness.handle(s),this.outbox.settle(),t.handle(s),s.kind===
"Lost"&&n.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Pa()}finally{this.liveness.end()}this.composer.close(),t.root.remove(),this.
notices.show(this.group.id,"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.
snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it\
.");break;case"Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":this.caughtUp=!0;break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":if(t.showChain(e.chain,n),e.chain.current.
copied!==null){let s=new Date(e.chain.current.copied*1e3).toLocaleString();this.notices.show("handoff",`The group has gone on from a copy. What was saved after ${s} may be lost.`);break}this.notices.show(
"handoff","The group was just handed to ",t.server(e.chain.current.server),". The owner and both servers signed for it.");break}}open({state:e,member:t,numbering:n}){let s=e.head.stream,o={...t,floor:n.
position(t.floor),joined:n.position(t.joined)},i=this.streams.get(s),a=i!==void 0&&i.numbering.parting(n)!==null;if(s===this.group.id&&(this.people.holdTo(e.edits),a&&this.people.refresh(),this.people.
setName(this.context.me,o.profile.name)),i?.timeline.member.joined===o.joined){this.setState(i,e),a&&i.timeline.keepOnly(n),this.streams.set(s,{...i,numbering:n});return}i?.timeline.root.remove(),this.
notices.drop(s),s===this.selected&&vn();let c=new ec(o,this.context,async u=>{let{page:h}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:u,count:Oy});return this.noteVerified(h),h.filter(
(d,m)=>m===0||!d.isSkippable)});c.root.hidden=s!==this.selected,ie("timelines").append(c.root);let f=new Za(this.group,s,this.people,()=>this.drawMembers()),l=i?.button??new Ja(s===this.group.id?"wide":
"circle",()=>this.select(s));i||ie("streams").append(l.root),this.streams.set(s,{timeline:c,roster:f,button:l,numbering:n,state:e,unread:0}),s===this.selected&&f.load(e),this.drawMembers()}close(e){let t=this.
streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",Oe(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.
state.members!==t.members;e.state=t,n&&t.head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.
streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));this.setState(o,t),this.noteVerified(i),e===this.group.id&&(this.people.holdTo(t.edits),this.people.notePurges(
i)),this.outbox.saw(i),o.timeline.append(i,n),this.caughtUp&&e!==this.selected&&(o.unread+=i.filter(({header:a})=>a.class==="Message").length)}noteVerified(e){this.verifiedCommits+=e.length,this.checks.
set("history","passed",`${Xe(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.
get(e);t&&(t.unread=0),t?.timeline.scrollToEnd(),t?.roster.load(t.state),this.drawMembers();for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);ie("member\
s").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw()}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n,unread:s}=t;if(t.button.draw(n.settings.name,s,e===this.selected),
e===this.selected){let{name:o,topic:i}=n.settings;document.title=`${o} \xB7 Guildhall`,ie("title").replaceChildren(Oe(o)),ie("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Circl\
e"} of ${Xe(n.members,"member")}`,...i?[" \xB7 ",Oe(i)]:[])}}send(e,t){let n=this.streams.get(e);if(!n)throw new ee("NoAccess");this.liveness.checkHistory(),this.outbox.add(e,n.state.settings.name,t)}async retract({
stream:e,position:t,entry:n}){n&&await this.group.write(e,{kind:"Retract",position:t,salt_hash:E.salt(n.salt)})}};var rc=class{constructor(e){this.account=e;ie("restore").addEventListener("click",()=>this.restore()),ie("my-key").addEventListener("click",()=>this.open()),this.remind()}account;dialog=ie("keys");remind(){
let[e,t]=[Jt().certificate!==null,$a()!==void 0],n=e?"Your key is only in this browser. Clearing its data would lose all your groups.":"You have no recovery phrase. A lost key is lost for good, and a \
thief could lock you out.",s=Ge("link",()=>this.open(),e?"Save your recovery phrase":"Add a recovery phrase");ie("reminder").replaceChildren(...e&&!t?[]:[n,s])}open(){let e=$a();e?this.showWords(e):Jt().
certificate?this.replace():this.add()}add(){this.show("Add a recovery phrase",["Twelve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{
await this.account.addPhrase(),this.open()})}showWords(e){let t=G("ol","",...e.split(" ").map(s=>G("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${location.host}. Whoe\
ver has them is you.`;this.show("Your recovery phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Ge("l\
ink",()=>this.open(),"Show the words again")];this.show("Check your copy",[...t,Sl()],"Check",async n=>{await this.account.confirmSaved(n),this.dialog.close()})}replace(){let e="If a device of yours i\
s lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Ge("link",()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your ke\
y",[e,t,Sl()],"Replace my key",async n=>{await this.account.replaceKey(n),location.reload()})}restore(){let e=`If ${location.host} is your home, the phrase brings back your key and your groups.`;this.
show("Restore from your phrase",[e,Sl()],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){let[o,i]=[G("p",""),G("button","",n)];[o.role,i.type,this.dialog.ariaLabel]=
["alert","submit",e];let a=Ge("link",()=>this.dialog.close(),"Not now"),c=G("form","",G("h1","",e),...t,o,i,a);c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""],
await s(c.querySelector("textarea")?.value??"").catch(l=>o.append(Xr(l))),i.disabled=!1,this.remind()}),this.dialog.replaceChildren(c),this.dialog.onclose=()=>this.dialog.open||c.remove(),this.dialog.
open||this.dialog.showModal(),(c.querySelector("textarea")??i).focus()}};function Sl(){let r={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"};return G("label","","Recovery ph\
rase",Object.assign(G("textarea",""),r))}var nm={mode:"Messages"},ur=new Da;async function My(){let r=await fetch("v1/server");if(!r.ok)throw new Error("this server does not say who it is");return r.json()}function om(r,e){let t=G("strong","",
Oe(Fa()||"You"));t.dataset.key=r.public,ie("me").replaceChildren(t,G("small","",Gr(r.public)," at home on ",Oe(e.name)))}async function im(r,e,t,n,s){let o=new po(e),i=o.client(t);Yp(t),om(r,e);let a=new fs(
i,n),{group:c}=a;c.clearCursors(),ur.set("invite","passed",Gr(n),s?" from your invite":" from your last visit");let f=()=>o.register(i),l=async()=>(ur.set("chain","running","Asking your home"),await f(),
ur.showChain(await c.locate(s??void 0),c),ur.set("snapshot","running",s?"Joining":"Resuming"),s?c.join(s,nm):c.resume(nm));try{let u=await Yr(l,h=>dt(h instanceof mt?h:"this group cannot be reached. T\
he page keeps trying"));vn(),Xp(),o.list(i,c).catch(()=>{}),history.replaceState(null,"",`#${n}`),ie("welcome").hidden=!0,await new tc(a,r.public,ur,f).follow(u)}catch(u){throw u instanceof Be&&a.save(),
u}}function am(r){ur.failRunning(),ie("hall").hidden||ur.set("tail","failed","Stopped"),dt(r)}function sm(r,e,t){let n=ie("invite"),s=ie("name"),o=ie("join-button");ie("welcome").hidden=!1,s.value=Fa();
let i=bn().map(c=>Object.assign(G("a","","Return to ",Oe(c.name)),{href:`#${c.id}`}));if(ie("groups").replaceChildren(...i.map(c=>G("li","",c))),ie("join").addEventListener("submit",async c=>{c.preventDefault(),
vn(),o.disabled=!0;try{let f=$n(n.value);await im(r,e,s.value.trim(),f.group,f)}catch(f){ie("invite-field").hidden=!1,am(f)}o.disabled=!1}),!t)return;ur.set("invite","running");let a=$n(t);ur.set("inv\
ite","passed",Gr(a.group)," from your invite"),n.value=t,ie("invite-field").hidden=!0,ie("greeting").textContent="You are invited",s.focus()}function Ry(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,
(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function Ty(){addEventListener("hashchange",()=>location.reload()),Vp();let r=Jt(),e=await My();om(r,e),new rc(new po(e));let t=Ry();if(!bn().some(
({id:n})=>n===t))return sm(r,e,t);try{await im(r,e,Fa(),t,null)}catch(n){if(!(n instanceof ee&&ie("hall").hidden))throw n;ur.set("snapshot","waiting","Refused"),dt(n),sm(r,e,"")}}Ty().catch(am);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
